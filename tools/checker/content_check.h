#pragma once

#include <absl/container/flat_hash_map.h>

#include "checker/mix_sampler.h"
#include "checker/order_check.h"
#include "checker/played_run_log.h"
#include "checker/run_setup.h"
#include "checker/trajectory.h"

namespace localemix {

// Runs the online checks on the contents of one checked listener's mixes, and collects the history
// of each of its pairs.
class ContentCheck {
 public:
  // Violations and verified mixes are added to `result`. The references outlive this object.
  ContentCheck(const RunSetup& setup, const TracePlayer& listener, ShardResult& result);

  void AddMix(const PlayedMix& mix);
  void AddMix(const DroppedMix& mix);
  // Runs the deferred comparison of Opus mixes, and moves the pairs to `history`.
  void FinishChecks(PlayerHistory& history);

 private:
  // In a crowd, cache misses dominate the cost of a frame, so all that it touches is inline.
  struct Pair {
    const TracePlayer* speaker = nullptr;  // Null if the listener must never hear that ID.
    IntervalList inaudible_times;
    Motion motion;
    FrameOrderCheck order;
    PlayedRunLog::Run open_run;
    std::unique_ptr<PairHistory> history = std::make_unique<PairHistory>();
  };

  uint32_t GetPairIndex(PlayerId speaker_id);
  // Calls `visitor(pair, frame, voice_range)` for each frame, or adds a violation if the listener
  // must not hear its speaker.
  template <typename Visitor>
  void VisitPermittedFrames(std::span<const MixedFrame> frames, Duration mix_time,
                            const Visitor& visitor);
  bool CheckFrameRange(const Pair& pair, const MixedFrame& frame, Duration mix_time, float range);
  void CheckSamples(const PlayedMix& mix);
  void FlushRuns();

  const RunSetup& setup_;
  const TracePlayer& listener_;
  ShardResult& result_;
  Motion listener_motion_;
  ExactPoint right_axis_;  // During `listener_motion_`.
  absl::flat_hash_map<PlayerId, uint32_t> pair_indices_;
  std::vector<Pair> pairs_;
  PlayedRunLog run_log_;
  std::vector<TeleportConflict> teleport_conflicts_;
  MixSampler opus_sampler_;
};

}  // namespace localemix
