#pragma once

#include <memory>
#include <span>
#include <vector>

#include "mixing/frame_filter.h"
#include "protocol/clock_sync.h"
#include "protocol/crowd_update.h"
#include "protocol/notice.h"

namespace localemix {

struct LoadLimits;

struct ListenerTransfer;
class PlayingPairs;
class ShardExchange;

// A small, dense index that the caller picks, and may reuse after RemoveListener.
using ListenerIndex = uint32_t;

struct MixEngineConfig {
  Codec codec = Codec::kOpus;
  int complexity = 0;   // Of the Opus encoder, 0 to 10.
  int bitrate = 40000;  // Bit/s of 20 ms mixes. Each further mix in 20 ms adds 16,000.
  // The rate of decoding and mixing: 24000 (super-wideband) or 48000 (fullband). Clients decode
  // either at 48 kHz.
  int sample_rate = 24000;
};

struct ListenerSettings {
  PlayerId player_id{};
  bool is_audited = false;
  SiteDelays site_delays;
  // From a mix's start time until the client plays it: the downlink and the playout buffer.
  Duration playout_delay{};
  std::vector<SpeakerVolume> volumes;  // Muted and blocked speakers have volume 0.
  bool allows_short_mixes = true;
  bool has_congested_downlink = false;  // Short mixes would lengthen its queue.
  GroupMask hear_mask = kDefaultGroups;
  Duration stall_depth{};  // As in ClientReport.
};

// A mix that is ready for its listener's MixEncoder.
struct RenderedMix {
  const Mix& description;                   // Without a payload.
  std::span<const float> samples;           // Interleaved stereo.
  std::span<const ManifestEntry> manifest;  // Empty unless the listener is audited.
  TimePoint oldest_capture_time{};          // No frame in the mix is older.
  TimePoint oldest_position_time{};         // No position that selected its voices is older.
  // The mix must leave before this time, at which one of its voices may be out of range.
  TimePoint range_expiry{};
};

// Receives the engine's results.
class MixOutput : public FrameFilter {
 public:
  // Silence yields no call.
  virtual void EmitMix(ListenerIndex listener, const RenderedMix& mix) = 0;
  // Returns whether the listener's last mix has left. If not, the client learns none of the changes
  // in its CrowdUpdates. Precedes the updates of the next mix.
  virtual bool ConfirmLastMix(ListenerIndex listener) = 0;
  // Precedes the mix that it describes. The receiver sets its fencing token.
  virtual void EmitCrowdUpdate(ListenerIndex listener, CrowdUpdate& update) = 0;
  // A released frame that was captured in `captures` may be in none of the listener's mixes. May be
  // called for each frame.
  virtual void ReportOmission(ListenerIndex listener, TimeInterval captures,
                              NoticeReason reason) = 0;
  // Each listener in range gets the frame in its next mix, or a refusal or omission. The engine
  // reports nothing about a frame that it discards before this call.
  virtual void ReportRelease(PlayerId speaker_id, StreamId stream_id, uint32_t sequence) = 0;
  // A hint that EmitMix may soon follow for `listener`.
  virtual void PrefetchListener(ListenerIndex /*listener*/) const {}
  // Whether a teleport on `path` (as in ManifestEntry) may have waited for over a frame in another
  // thread of this mixer. The engine then uses no stale pose from that path.
  virtual bool MayHaveUnreadTeleport(uint32_t /*path*/) const { return false; }
};

struct MixEngineCounters {
  uint64_t decoded_frames = 0;
  uint64_t late_frames = 0;
  uint64_t duplicate_frames = 0;
  uint64_t invalid_frames = 0;
  uint64_t encoded_mixes = 0;
  uint64_t encoded_slots = 0;
  uint64_t half_rate_slots = 0;  // Of those, in mixes whose far voices had half the sample rate.
  uint64_t mixed_pair_slots = 0;
  uint64_t refused_pair_slots = 0;
  uint64_t crowd_slots = 0;  // These two are as in MixWork.
  uint64_t crowd_pair_slots = 0;
};

// Turns the voice frames that reach one mixer into a mix for each listener of one of its cores.
// Not thread-safe.
class MixEngine {
 public:
  // The engines of a mixer share `shards`. `core` is this one's index there.
  MixEngine(const MixEngineConfig& config, MixOutput& output, ShardExchange& shards,
            uint8_t core = 0);
  ~MixEngine();

  void SetWorldSettings(const WorldSettings& settings);
  // The measured busy share of the mixer's time, about every 100 ms. Drives the SlotBudget.
  void SetUtilization(TimePoint now, double utilization);
  // The mixes of the next Poll are expected to leave within `delay`. Positions age meanwhile.
  void SetSendDelay(Duration delay);
  // The configuration, with the encoder complexity that the load allows.
  MixEngineConfig GetEncoding() const;
  // True while the load makes it refuse far speakers.
  bool IsRefusing() const;
  const LoadLimits& GetLimits() const;
  double GetSpeed() const;  // See SlotBudget::GetSpeed.

  // Copies `frame` for all engines of the mixer, from the next Poll on. Accepts duplicates and any
  // order.
  void InsertFrame(TimePoint arrival, const VoiceFrame& frame);
  // The player has logged in again, possibly elsewhere, and speaks in `stream_id` from now on.
  void ObserveLogin(TimePoint now, PlayerId player_id, StreamId stream_id);

  // Adds the listener, not yet mixing, or replaces its settings.
  void SetListener(ListenerIndex listener, const ListenerSettings& settings);
  // Ignores a pose with a NaN or infinite field.
  void SetListenerPose(ListenerIndex listener, const VerifiedPose& pose, Vector3 ear_offset = {});
  // Call before SetListenerPose with the destination's pose.
  void BeginTeleport(TimePoint teleport_time, ListenerIndex listener);
  void RemoveListener(ListenerIndex listener);
  // Speeds up a following SetListenerPose. Accepts any index.
  void PrefetchListener(ListenerIndex listener) const;

  // Starts the listener's mixes at the next Poll or, in a crowd, after those started earlier.
  // Frames after `resume_point` whose slot passed at
  // most `max_backlog` ago are mixed at once, in a burst; older ones are omissions. With a
  // `max_backlog` of zero, past frames are skipped with no report.
  void StartMixing(TimePoint now, ListenerIndex listener, const ResumePoint& resume_point,
                   Duration max_backlog);
  // Returns the point from which a successor neither repeats nor skips a frame.
  ResumePoint StopMixing(TimePoint now, ListenerIndex listener);
  // Stops the listener's mixes. In a crowd that takes constant time, whereas StopMixing visits
  // every speaker.
  void PauseMixing(ListenerIndex listener);
  // As StartMixing, from where PauseMixing stopped, and with the same encoder.
  void ResumeMixing(TimePoint now, ListenerIndex listener, Duration max_backlog);
  // Removes the listener, and returns its whole state for another engine of the same mixer.
  std::shared_ptr<ListenerTransfer> ExportListener(TimePoint now, ListenerIndex listener);
  // Adds or replaces the listener, and consumes `transfer`. If it was mixing, its mixes continue at
  // the next Poll, with `max_backlog` as in StartMixing. This engine must have admitted the frames
  // near it for that long.
  void ImportListener(ListenerIndex listener, ListenerTransfer& transfer, Duration max_backlog);
  // The frames that were released by this time have had their mix for the listener.
  TimePoint GetMixedTime(ListenerIndex listener) const;
  // When the listener's last mix ends, or kDistantPast.
  TimePoint GetLastVoiceTime(ListenerIndex listener) const;
  const PlayingPairs& GetPlayingPairs(ListenerIndex listener) const;

  // Emits the mixes that are due, at most 10 ms of them, and returns when the next one is: `now`
  // if the engine is still behind.
  TimePoint Poll(TimePoint now);

  MixEngineCounters GetCounters() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace localemix
