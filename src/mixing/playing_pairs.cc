#include "mixing/playing_pairs.h"

namespace localemix {
namespace {

constexpr Duration kMeanSpurtDuration = 2s;

// A pair has stopped playing once its next frame is overdue.
bool IsRecent(TimePoint now, TimePoint time) { return now < time + 3 * kFrameDuration; }

}  // namespace

void PlayingPairs::ObservePair(TimePoint now, const PairDelay& pair, Duration route) {
  voice_time_ = now;
  voice_count_ = pair.voice_count;
  // No successor avoids the listener's own congestion, and a pending handover adds to it.
  const Duration excess = pair.has_congested_downlink ? 0us : pair.mouth_to_ear - pair.best_route;
  if (excess + kSlotDuration >= max_excess_ || !IsRecent(now, max_excess_time_)) {
    max_excess_ = excess;
    max_excess_time_ = now;
  }
  if (!pair.IsFeasible()) return;
  overhead_ = pair.mouth_to_ear - route;
  if (pair.mouth_to_ear > kDelayBudget) {
    miss_time_ = now;
  } else if (pair.mouth_to_ear + kSlotDuration >= tightest_delay_ ||
             now > tightest_time_ + kFrameDuration) {
    tightest_delay_ = pair.mouth_to_ear;
    tightest_time_ = now;
  }
}

Duration PlayingPairs::GetHandoverTimeout(TimePoint now, Duration added_delay) const {
  if (!IsRecent(now, voice_time_) || HasCrowd()) return {};
  const Duration max_timeout = 5 * kMeanSpurtDuration;  // Nearly every spurt ends within it.
  // The next frames of such a pair would have expired at the successor.
  if (max_excess_ + added_delay > kMaxFrameWait) return max_timeout;
  const bool would_miss =
      IsRecent(now, tightest_time_) && tightest_delay_ + added_delay > kDelayBudget;
  const bool has_miss = IsRecent(now, miss_time_);
  if (!would_miss) return has_miss ? Duration{} : 2 * kMeanSpurtDuration;
  return has_miss ? kMeanSpurtDuration : max_timeout;
}

}  // namespace localemix
