#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/random.h"
#include "checker/order_check.h"
#include "checker/reference_mix_check.h"

namespace localemix {

// Runs the online checks on the contents of one checked listener's mixes, and collects the history
// of each of its pairs.
class ContentCheck {
 public:
  // Violations and verified mixes are added to `result`. The references outlive this object.
  ContentCheck(const RunSetup& setup, const TracePlayer& listener, ShardResult& result);

  void AddMix(const PlayedMix& mix);
  void AddMix(const DroppedMix& mix);
  void MoveHistoryTo(PlayerHistory& history);

 private:
  struct Pair {
    const TracePlayer* speaker = nullptr;  // Null if the listener must never hear that ID.
    FrameOrderCheck order;
    PairHistory history;
  };

  // Returns null, after adding a violation, if the listener must never hear the frame's speaker.
  Pair* FindPermittedPair(const MixedFrame& frame, Duration mix_time);
  bool CheckFrameRange(const Pair& pair, const MixedFrame& frame, Duration mix_time);
  void CheckSamples(const PlayedMix& mix);
  void SampleOpusMix(const PlayedMix& mix);

  const RunSetup& setup_;
  const TracePlayer& listener_;
  ShardResult& result_;
  absl::flat_hash_map<PlayerId, Pair> pairs_;
  std::vector<TeleportConflict> teleport_conflicts_;
  Random random_;
  Duration next_reference_time_;
  std::optional<ReferenceMixCheck> reference_check_;
};

}  // namespace localemix
