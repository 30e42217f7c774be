#include "mixing/overload_ladder.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace localemix {
namespace {

struct Level {
  LoadLimits limits;
  double ascend_above = 0.95;
  double descend_below = 0.87;
};

constexpr std::array<Level, 7> kLevels = {{
    {{}, 0.85},
    {{0, kSlotsPerFrame / 2}, 0.92, 0.8},
    {{0, kSlotsPerFrame}, 0.95, 0.8},
    {{0, kSlotsPerFrame, true}, 0.95, 0.8},
    {{0, kSlotsPerFrame, true, 0.7F}},
    {{0, kSlotsPerFrame, true, 0.4F}},
    {{0, kSlotsPerFrame, true, 0}},
}};
constexpr size_t kLongMixLevel = 2;
constexpr size_t kLastExactLevel = 3;
constexpr size_t kLastLevel = kLevels.size() - 1;

constexpr Duration kStepDelay = 200ms;
// A descent that is reversed this soon doubles the delay before the next attempt.
constexpr Duration kProbeTime = 2s;
constexpr double kSafeUtilization = 0.45;  // No step halves the work, so a descent succeeds.
constexpr Duration kMaxRetryDelay = 8s;
constexpr Duration kMaxRefusingRetryDelay = 800ms;  // Refusals end within 2 s of the overload.

// A cheer multiplies the work within 300 ms, and frames that lag by 100 ms cost more to mix.
constexpr Duration kMaxCheerLag = 40ms;  // The start of a cheer costs more than the rest of it.
constexpr Duration kLagInterval = 30ms;
constexpr double kStepsPerLagGrowth = 8;  // Each step removes about an eighth of the work.
// At the last level, the share of dropped mixes is proportional to the lag beyond the harmless one.
constexpr float kDroppedSharePerSecond = 50;
constexpr float kMaxDroppedShare = 0.75F;
// A mixer that is only briefly short of CPU lags by up to this much instead.
constexpr Duration kMaxBurstLag = 80ms;
constexpr Duration kMaxBurstDuration = 1500ms;
constexpr double kFullUtilization = 0.99;  // A mixer with any idle time has caught up.
// A cheer ends by itself, so a crowd's mixes lag by this much before any is dropped.
constexpr Duration kMaxCrowdLag = 250ms;
constexpr float kCrowdDroppedSharePerSecond = 10;

constexpr Duration kMaxCheerDuration = 4s;
// In a surge, at least this many speakers gain as many again, plus a quarter, between two
// measurements of the utilization.
constexpr size_t kMinSurgeSpeakers = 32;
// A cheer multiplies the work by about 2.5, and the short mixes of a crowd by 1.7.
constexpr double kMaxUtilizationBeforeCheer = 0.33;
constexpr double kShortenCheerMixesBelow = 0.5;

// A mixer that jumps from half to full load is overloaded after 1.8 s.
constexpr Duration kSmoothingTime = 1500ms;
constexpr Duration kMaxSampleWeight = 200ms;  // A pause of the process yields one long sample.
constexpr double kOverloadedAbove = 0.85;
constexpr double kRecoveredBelow = 0.65;

}  // namespace

void OverloadLadder::SetUtilization(TimePoint now, double utilization) {
  utilization_ = utilization;
  sampled_speaker_count_ = speaker_count_;
  const Duration interval = std::min(now - std::exchange(update_time_, now), kMaxSampleWeight);
  const double weight = ToSeconds(interval) / ToSeconds(kSmoothingTime);
  mean_utilization_ = std::lerp(mean_utilization_, utilization, weight);
  stalls_.AddSample(utilization, listener_count_, speaker_count_, weight);
  is_overloaded_ = level_ >= kLongMixLevel &&
                   mean_utilization_ > (is_overloaded_ ? kRecoveredBelow : kOverloadedAbove);

  const bool is_catching_up = level_ == kLastExactLevel && lag_growth_ < 0;
  const bool is_busy = utilization > kLevels[level_].ascend_above && !is_catching_up;
  const bool is_cheering = level_ >= kLongMixLevel && level_ <= kLastExactLevel && IsCheering(now);
  const bool is_idle =
      utilization < (is_cheering ? kShortenCheerMixesBelow : kLevels[level_].descend_below);
  const bool is_saturated =
      level_ >= GetMaxLevel() && utilization >= kLevels[kLastLevel].descend_below;
  const bool is_behind = level_ == kLastLevel && utilization >= kFullUtilization;
  busy_since_ = is_busy ? std::min(busy_since_, now) : kDistantFuture;
  idle_since_ = is_idle ? std::min(idle_since_, now) : kDistantFuture;
  saturated_since_ = is_saturated ? std::min(saturated_since_, now) : kDistantFuture;
  behind_since_ = is_behind ? std::min(behind_since_, now) : kDistantFuture;
  if (now - busy_since_ >= kStepDelay) {
    Ascend(now, level_ + 1);
  } else if (level_ > 0 && now - idle_since_ >= GetDescendDelay(utilization)) {
    Descend(now);
  }
}

void OverloadLadder::SetLag(TimePoint now, Duration lag) {
  lag_ = lag;
  lag_time_ = now;
  stalls_.SetLag(lag);
  if (lag <= kMaxHarmlessLag) {
    reference_time_ = kDistantFuture;
    lag_growth_ = 0;
    is_falling_behind_ = false;
    return;
  }
  if (reference_time_ != kDistantFuture) {
    if (now - reference_time_ < kLagInterval) return;
    const double growth = ToSeconds(lag - reference_lag_) / ToSeconds(now - reference_time_);
    const double sustained_growth = std::min(growth, std::exchange(lag_growth_, growth));
    if (sustained_growth > 0) {
      is_falling_behind_ = level_ == kLastLevel;
      const auto step_count = static_cast<size_t>(std::ceil(sustained_growth * kStepsPerLagGrowth));
      const bool may_refuse = !IsCheering(now) || lag > kMaxCheerLag;
      Ascend(now, std::clamp(level_ + step_count, kLongMixLevel,
                             may_refuse ? kLastLevel : kLastExactLevel));
    }
  }
  reference_time_ = now;
  reference_lag_ = lag;
}

void OverloadLadder::SetSpeakerCount(TimePoint now, size_t speaker_count) {
  speaker_count_ = speaker_count;
  const bool is_surge = sampled_speaker_count_ >= kMinSurgeSpeakers &&
                        speaker_count >= sampled_speaker_count_ * 5 / 4 + kMinSurgeSpeakers;
  if (!is_surge || IsCheering(now)) return;
  surge_time_ = now;
  if (level_ < kLongMixLevel && utilization_ > kMaxUtilizationBeforeCheer)
    Ascend(now, kLongMixLevel);
}

bool OverloadLadder::IsCheering(TimePoint now) const {
  return now - surge_time_ < kMaxCheerDuration;
}

size_t OverloadLadder::GetMaxLevel() const {
  return stalls_.MayOverload(listener_count_, speaker_count_) ? kLastLevel : kLastExactLevel;
}

void OverloadLadder::Ascend(TimePoint now, size_t level) {
  level_ = std::max(level_, std::min(level, GetMaxLevel()));
  busy_since_ = idle_since_ = kDistantFuture;
  if (level_ != undone_level_) return;
  retry_delay_ =
      now - descend_time_ < kProbeTime ? std::min(2 * retry_delay_, kMaxRetryDelay) : kStepDelay;
}

void OverloadLadder::Descend(TimePoint now) {
  if (std::exchange(undone_level_, level_) != level_) retry_delay_ = kStepDelay;
  --level_;
  idle_since_ = descend_time_ = now;
}

Duration OverloadLadder::GetDescendDelay(double utilization) const {
  if (utilization < kSafeUtilization) return kStepDelay / 2;
  if (level_ != undone_level_) return kStepDelay;
  return level_ > kLastExactLevel ? std::min(retry_delay_, kMaxRefusingRetryDelay) : retry_delay_;
}

bool OverloadLadder::IsSaturated() const {
  return update_time_ - saturated_since_ >= kMaxCheerDuration;
}

LoadLimits OverloadLadder::GetLimits() const {
  LoadLimits limits = kLevels[level_].limits;
  if (level_ == kLastLevel) {
    const bool is_lasting = update_time_ - behind_since_ >= kMaxBurstDuration;
    const bool outlasts_cheer = update_time_ - behind_since_ >= kMaxCheerDuration;
    const Duration load_lag = lag_ - stalls_.GetStallLag();
    const Duration burst_lag = is_lasting ? kMaxHarmlessLag : kMaxBurstLag;
    const Duration max_lag = IsCheering(lag_time_) && !outlasts_cheer ? kMaxCrowdLag : burst_lag;
    if (is_lasting || is_falling_behind_)
      limits.dropped_share = std::clamp(ToSeconds(load_lag - max_lag) * kDroppedSharePerSecond,
                                        0.0F, kMaxDroppedShare);
    // The share reaches 1 before the engine skips, which in a crowd would let the leases lapse.
    const Duration excess =
        std::max(lag_ - kMaxCrowdLag, outlasts_cheer ? load_lag - kMaxCheerLag : 0us);
    limits.crowd_dropped_share =
        std::clamp(ToSeconds(excess) * kCrowdDroppedSharePerSecond, 0.0F, 1.0F);
  }
  return limits;
}

}  // namespace localemix
