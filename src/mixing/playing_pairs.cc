#include "mixing/playing_pairs.h"

namespace localemix {
namespace {

constexpr Duration kMaxTimeout = 10s;      // Longer than nearly every talk spurt.
constexpr size_t kMinCrowdVoiceCount = 8;  // So many speakers hardly ever pause together.

// A pair has stopped playing once its next frame is overdue.
bool IsRecent(TimePoint now, TimePoint time) { return now < time + 3 * kFrameDuration; }

}  // namespace

void PlayingPairs::ObservePair(TimePoint now, const PairDelay& pair, Duration route) {
  voice_time_ = now;
  voice_count_ = pair.voice_count;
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
  if (!IsRecent(now, voice_time_) || voice_count_ >= kMinCrowdVoiceCount) return {};
  const bool would_miss =
      IsRecent(now, tightest_time_) && tightest_delay_ + added_delay > kDelayBudget;
  return IsRecent(now, miss_time_) && !would_miss ? Duration{} : kMaxTimeout;
}

}  // namespace localemix
