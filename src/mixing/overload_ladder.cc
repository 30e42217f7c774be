#include "mixing/overload_ladder.h"

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

namespace localemix {
namespace {

struct Level {
  LoadLimits limits;
  // Low enough that the work which the previous level restores does not exceed its `ascend_above`.
  double descend_below = 0;
  double ascend_above = std::numeric_limits<double>::infinity();
};

constexpr std::array<Level, 6> kLevels = {{
    {{}, 0, 0.7},
    {{0, kSlotsPerFrame / 2}, 0.45, 0.85},
    {{0, kSlotsPerFrame}, 0.55, 0.95},
    {{0, kSlotsPerFrame, 0.7F}, 0.8, 0.95},
    {{0, kSlotsPerFrame, 0.4F}, 0.8, 0.95},
    {{0, kSlotsPerFrame, 0}, 0.8},
}};

constexpr Duration kAscendDelay = 200ms;
constexpr Duration kDescendDelay = 1s;
// Between further steps while speakers are refused, so that refusals end within 2 s of the
// overload.
constexpr Duration kRefusalDescendDelay = 200ms;

// A cheer multiplies the work within 300 ms, and frames that lag by 100 ms cost more to mix.
constexpr Duration kMaxHarmlessLag = 10ms;
constexpr Duration kLagAscendDelay = 30ms;
constexpr size_t kLastExactLevel = 2;

// A mixer that jumps from half to full load is overloaded after 1.8 s.
constexpr Duration kSmoothingTime = 1500ms;
constexpr Duration kMaxSampleWeight = 200ms;  // A pause of the process yields one long sample.
constexpr double kOverloadedAbove = 0.85;
constexpr double kRecoveredBelow = 0.65;

}  // namespace

void OverloadLadder::SetUtilization(TimePoint now, double utilization) {
  const Duration weight = std::min(now - std::exchange(update_time_, now), kMaxSampleWeight);
  mean_utilization_ +=
      (utilization - mean_utilization_) * ToSeconds(weight) / ToSeconds(kSmoothingTime);
  is_overloaded_ = mean_utilization_ > (is_overloaded_ ? kRecoveredBelow : kOverloadedAbove);

  const Level& level = kLevels[level_];
  busy_since_ = utilization > level.ascend_above ? std::min(busy_since_, now) : kDistantFuture;
  idle_since_ = utilization < level.descend_below ? std::min(idle_since_, now) : kDistantFuture;
  if (now - busy_since_ >= kAscendDelay) {
    ++level_;
    busy_since_ = kDistantFuture;
  } else if (level_ > 0 && now - idle_since_ >= kDescendDelay) {
    --level_;
    idle_since_ =
        level_ > kLastExactLevel ? now - kDescendDelay + kRefusalDescendDelay : kDistantFuture;
  }
}

void OverloadLadder::SetLag(TimePoint now, Duration lag) {
  if (lag <= kMaxHarmlessLag) {
    reference_time_ = kDistantFuture;
    return;
  }
  if (reference_time_ != kDistantFuture) {
    if (now - reference_time_ < kLagAscendDelay) return;
    if (lag > reference_lag_) level_ = std::clamp(level_ + 1, kLastExactLevel, kLevels.size() - 1);
  }
  reference_time_ = now;
  reference_lag_ = lag;
}

const LoadLimits& OverloadLadder::GetLimits() const { return kLevels[level_].limits; }

}  // namespace localemix
