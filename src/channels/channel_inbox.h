#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "base/rate_limiter.h"
#include "channels/channel_records.h"
#include "channels/voice_slots.h"
#include "protocol/replay_window.h"

namespace localemix {

// A mixer offers its listeners at most this many voices of one channel. It bounds the work of a
// large channel in which everybody talks, and leaves a choice to a listener who has muted some.
inline constexpr size_t kMaxOfferedVoices = 4 * kMaxChannelVoices;

// Collects the frames, runs and gaps for this mixer's cores. A frame passes once, however many
// copies arrive, and only with its speaker's block list.
class ChannelInbox {
 public:
  // Returns null if the list has not arrived.
  using BlockListFinder = std::function<SharedBlockList(PlayerId speaker_id, uint64_t digest)>;

  explicit ChannelInbox(BlockListFinder find_block_list)
      : find_block_list_(std::move(find_block_list)) {}

  void AddVoice(TimePoint now, ChannelVoice voice);
  void AddRun(TimePoint now, ChannelRun run);
  std::vector<ChannelGap>& GetGaps() { return deliveries_.gaps; }
  void AddSites(const ChannelSites& sites) { deliveries_.sites.push_back(sites); }
  // Reports the refused frames, and forgets silent speakers. Call a few times a second.
  void FinishInterval(TimePoint now);

  // Returns null if there are none.
  std::shared_ptr<const ChannelDeliveries> TakeDeliveries(TimePoint now);

 private:
  struct Stream {
    uint64_t sequence = 0;  // Of the last frame, without wrap-arounds.
    TimePoint arrival{};
    ReplayWindow sequences;
    RateLimiter limiter{kMinChannelFrameInterval,
                        kMaxChannelFrameBurstCount};  // Of all its ingresses together.
  };
  struct ActiveChannel {
    VoiceSlots<kMaxOfferedVoices> slots;
    std::optional<TimeInterval> refused_captures;
  };

  // False for a copy, and beyond the rate limit.
  bool AcceptFrame(TimePoint now, const ChannelVoice& voice);
  bool AdmitVoice(TimePoint now, ChannelId channel_id, const ChannelVoice& voice);
  // Returns false while the list is unknown.
  bool AttachBlockList(ChannelSpeaker& speaker) const;
  void RetryWaitingEntries(TimePoint now);

  BlockListFinder find_block_list_;
  absl::flat_hash_map<std::pair<PlayerId, StreamId>, Stream> streams_;
  absl::flat_hash_map<ChannelId, ActiveChannel> channels_;
  // These lack their block lists, until the given time.
  std::vector<std::pair<TimePoint, ChannelVoice>> waiting_voices_;
  std::vector<std::pair<TimePoint, ChannelRun>> waiting_runs_;
  ChannelDeliveries deliveries_;
  uint64_t delivery_count_ = 0;
};

}  // namespace localemix
