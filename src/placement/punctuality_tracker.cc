#include "placement/punctuality_tracker.h"

#include <algorithm>

namespace localemix {
namespace {

// Below this, the handovers would cost more pairs their p99 than the late frames do.
constexpr float kMaxLateShare = 0.015F;
// Between mixers that are about equally late, a move gains nothing.
constexpr float kMinLatenessRatio = 4;
// A few stalls keep the late share over kMaxLateShare for fewer solves than this.
constexpr int kMinLateSolveCount = 10;
// In each solve. The share halves in about 2 s, and doubles in about a minute.
constexpr float kDecreaseFactor = 0.84F;
constexpr float kIncreaseFactor = 1.006F;
constexpr float kDegradedShare = 0.2F;
constexpr float kMinShare = 0.005F;
// Packing fills a mixer to at least half of its share, so a higher share than this moves nobody.
constexpr float kMaxSharePerFill = 2;

}  // namespace

float PunctualityTracker::UpdateShare(NodeId mixer_id, float late_share, float typical_late_share,
                                      float fill) {
  MixerState& state = mixers_[mixer_id];
  const bool is_late = late_share > std::max(kMaxLateShare, kMinLatenessRatio * typical_late_share);
  state.late_count = is_late ? std::min(state.late_count + 1, kMinLateSolveCount) : 0;
  const float share =
      std::clamp(state.late_count == kMinLateSolveCount
                     ? kDecreaseFactor * std::min(state.share, kMaxSharePerFill * fill)
                     : kIncreaseFactor * state.share,
                 kMinShare, 1.0F);
  state.share = share;
  if (share == 1 && !is_late) mixers_.erase(mixer_id);
  return share;
}

void PunctualityTracker::RecordDegradation(NodeId mixer_id) {
  float& share = mixers_[mixer_id].share;
  share = std::min(share, kDegradedShare);
}

}  // namespace localemix
