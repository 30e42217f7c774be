#include "mixing/mix_length_policy.h"

#include <algorithm>

namespace localemix {
namespace {

// The delays of pairs whose routes take about 100 to 125 ms.
constexpr Duration kMinMarginalDelay = 127ms;
constexpr Duration kMaxMarginalDelay = 157ms;
constexpr Duration kMaxFeasibleRoute = 103ms;
constexpr Duration kEstimateError = 1ms;

// The first frames of a spurt meet whichever length is in use. So a length that keeps a pair
// within the budget is held across that speaker's pauses.
constexpr Duration kLongHold = 30s;
constexpr Duration kShortHold = 3s;

// True if the wait for mixes of `length` slots can take `pair` over the budget.
bool IsAtRisk(const PairDelay& pair, int length) {
  const Duration max_wait = (length - 1) * kSlotDuration;
  return pair.mouth_to_ear <= kDelayBudget &&
         pair.mouth_to_ear + max_wait + kEstimateError > kDelayBudget;
}

}  // namespace

bool PairDelay::IsFeasible() const { return best_route <= kMaxFeasibleRoute; }

void MixLengthPolicy::ObservePair(TimePoint now, const PairDelay& pair) {
  constexpr size_t kMaxQuarterFrameVoices = 8;
  if (pair.mouth_to_ear < kMinMarginalDelay || pair.mouth_to_ear > kMaxMarginalDelay) return;
  const Duration hold = IsAtRisk(pair, kSlotsPerFrame) ? kLongHold : kShortHold;
  half_frames_until_ = std::max(half_frames_until_, now + hold);
  if (IsAtRisk(pair, kSlotsPerFrame / 2) && pair.IsFeasible() && !pair.has_congested_downlink &&
      pair.voice_count <= kMaxQuarterFrameVoices) {
    quarter_frames_until_ = now + kLongHold;
  }
}

}  // namespace localemix
