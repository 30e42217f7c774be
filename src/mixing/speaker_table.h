#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>
#include <vector>

#include "codec/segment.h"
#include "jitter/stall_margin.h"
#include "mixing/capture_clock.h"
#include "mixing/frame_decoder.h"
#include "mixing/frame_record.h"
#include "mixing/hearing_range.h"
#include "mixing/route_confirmations.h"
#include "mixing/route_delay.h"
#include "mixing/spatial_grid.h"
#include "mixing/stream_arbiter.h"

namespace localemix {

// A frame that took longer to arrive is refused. State that detects repeats outlives this.
inline constexpr Duration kMaxFrameAge = 10s;

// A resume point has cursors for the frames of this period, and skips all earlier ones.
inline constexpr Duration kAccountingPeriod = 2s;

// One login's stream of voice frames.
struct Speaker {
  PlayerId id{};
  StreamId stream_id = 0;
  bool is_admitted = false;   // By the StreamArbiter.
  uint32_t active_index = 0;  // Dense and unique among the active speakers.
  FrameDecoder decoder;
  JitterBuffer buffer;
  SiteDelays best_delays;
  CaptureClock clock;
  TimePoint departure_time = kDistantPast;  // The speed limit does not extend an earlier pose.
  // The buffered poses after this time are in order, and each is within the speed limit of the
  // last.
  TimePoint discontinuity_time = kDistantPast;
  RouteConfirmations confirmations;
  VerifiedPose confirmed_pose{.time = kDistantPast};  // The newest of a confirmation.
  RouteDelay route_delay;

  TimePoint log_time = kDistantPast;  // Of its last PastSpurt, which it must outlive.
  Slot next_due_slot = kDistantFutureSlot;
  size_t requested_frame_count = 0;  // Above 0 while it is in a DecodeQueue.
  GridHandle grid_handle;

  // Prefetches what releasing and decoding the first waiting frame need, if there is one.
  void PrefetchNextFrame() const;
  // The pose that decides who hears `frame`: its own or, once that is stale, a later one.
  const VerifiedPose& GetPose(const BufferedFrame& frame, TimePoint now) const {
    return now - frame.pose.time > kStaleAge ? FindLaterPose(frame.pose, now - kStaleAge)
                                             : frame.pose;
  }
  // Of the known poses that no teleport separates from `pose`: the first from `min_time` on, or
  // else the newest. A pair that is separating is in range for the longest by that one.
  const VerifiedPose& FindLaterPose(const VerifiedPose& pose, TimePoint min_time) const;
  // The path of a copy of `frame` on whose route no teleport from `pose` has arrived or is overdue.
  // Without one, the speed limit does not bound the speaker's distance from `pose`.
  std::optional<uint32_t> FindConfirmedPath(const BufferedFrame& frame, const VerifiedPose& pose,
                                            TimePoint now) const;
};

// A talk spurt whose frames will soon leave the speaker's buffer.
struct PastSpurt {
  const Speaker* speaker = nullptr;
  BufferedFrame last_frame;
  TimePoint log_time{};
};

// Every speaker that a mixer has received lately, indexed by position and by due slot.
class SpeakerTable {
 public:
  explicit SpeakerTable(SampleLayout layout) : frame_size_(layout.CountSamples(kFrameDuration)) {}

  // `earliest_slot` is the first slot whose frames are not yet released.
  std::pair<Speaker*, JitterBuffer::InsertResult> InsertFrame(TimePoint arrival,
                                                              const VoiceFrame& frame,
                                                              Slot earliest_slot);

  // Passes `spare` to the buffer of a speaker who has a waiting frame, and schedules that again.
  void SetSpareDelay(Speaker& speaker, const SpareDelay& spare, Slot earliest_slot) {
    speaker.buffer.SetSpareDelay(spare);
    ScheduleNextFrame(speaker, earliest_slot);
  }
  // Of all speakers together, because they share the hosts on their routes.
  Duration GetStallMargin() const { return stall_margin_.GetMargin(); }
  void ApplyTeleportMarker(const VoiceFrame& marker);
  void ObserveLogin(TimePoint now, PlayerId player_id, StreamId stream_id) {
    arbiter_.ObserveLogin(now, player_id, stream_id);
  }

  Speaker* FindSpeaker(PlayerId id, StreamId stream_id) const;

  // No frame is due before this slot.
  Slot GetNextDueSlot() const { return next_due_slot_; }
  // Releases one frame of each speaker that is due at `slot`, and returns those speakers.
  std::span<Speaker* const> ReleaseFrames(Slot slot);
  // Makes the speaker's frame at `frame_index` due at `due_slot`, and releases exactly the frames
  // that this delay makes due by `released_slot`. No listener may be hearing the speaker.
  void RescheduleFrames(Speaker& speaker, size_t frame_index, Slot due_slot, Slot released_slot);

  // Call once the last released frame of `speaker` is decoded.
  void UpdateRecord(Speaker& speaker);
  // Gives each speaker's record a later pose if its own would be stale in a mix of the frame.
  // Otherwise every scene would look for that pose.
  void RefreshPoses(TimePoint now, std::span<Speaker* const> speakers);

  // Frees the buffers of speakers who have fallen silent, and later forgets them.
  void ExpireSpeakers(TimePoint now);

  // The speakers with at least one released frame. The grid has the position of the last one,
  // and Speaker::active_index as its tag.
  std::span<Speaker* const> GetActiveSpeakers() const { return active_; }
  const SpatialGrid<Speaker>& GetGrid() const { return grid_; }
  // Of an active speaker's last released frame. Until that is decoded, it is never due.
  const FrameRecord& GetRecord(uint32_t active_index) const { return records_[active_index]; }
  // The samples of that record's frame from `part_index` on.
  Source GetSource(uint32_t active_index, uint8_t part_index) const {
    return sources_[active_index].SkipSamples(part_index * frame_size_ / kPartsPerFrame);
  }
  // Exceeds every Speaker::active_index, and never decreases.
  size_t GetIndexCount() const { return records_.size(); }
  // Those of at least the last kAccountingPeriod.
  std::span<const PastSpurt> GetPastSpurts() const { return past_spurts_; }
  void SetCellSize(float cell_size) { grid_.SetCellSize(cell_size); }

 private:
  void LogSpurt(TimePoint now, Speaker& speaker, const BufferedFrame& last_frame);
  Speaker& FindOrAddSpeaker(const VoiceFrame& frame);
  void ScheduleNextFrame(Speaker& speaker, Slot earliest_slot);
  void ReleaseFrame(Speaker& speaker, Slot slot);
  void RefreshPose(TimePoint min_time, const Speaker& speaker);
  uint32_t AllocateActiveIndex();

  size_t frame_size_;
  std::vector<Source> sources_;  // Of the frames of `records_`.
  absl::flat_hash_map<std::pair<PlayerId, StreamId>, std::unique_ptr<Speaker>> speakers_;
  StreamArbiter arbiter_;
  StallMargin stall_margin_;
  SpatialGrid<Speaker> grid_;
  std::vector<Speaker*> active_;
  std::vector<FrameRecord> records_;    // By Speaker::active_index.
  std::vector<uint32_t> free_indices_;  // Former values of Speaker::active_index.
  std::vector<Speaker*> waiting_;       // Those with a frame that is not yet released.
  std::vector<Speaker*> released_;
  std::vector<PastSpurt> past_spurts_;
  Slot next_due_slot_ = kDistantFutureSlot;
  TimePoint next_free_time_ = kDistantPast;
  TimePoint next_erase_time_ = kDistantPast;
};

}  // namespace localemix
