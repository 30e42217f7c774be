#include "mixing/slot_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace localemix {
namespace {

// Listeners are mixed in phases, so only whole frames have a representative amount of work.
constexpr int kWindowFrameCount = 2;
// Short mixes end above this utilization. They at most double the work, so they resume at once
// below half of it, and on trial after kRetryInterval below kRetryUtilization.
constexpr double kMaxShortMixUtilization = 0.85;
constexpr double kRetryUtilization = 0.7;
constexpr Duration kRetryInterval = 4s;
// Pairs are a small part of a cheer, so each point of idle time costs many refusals.
constexpr double kRefusingUtilization = 0.95;
// Narrowband saves about a tenth of the work, so the full bandwidth fits below this utilization.
constexpr double kMinNarrowbandUtilization = 0.82;
constexpr Duration kMaxCrowdLag = kWindowFrameCount * kFrameDuration;  // Refusals start here.
constexpr double kMinSurgeGrowth = 1.25;  // Exceeds the variation between phases.

// The mean voices in range of the crowded mixes from `start` to `end`.
double GetMeanVoiceCount(const MixWork& start, const MixWork& end) {
  if (end.crowd_slots == start.crowd_slots) return kProtectedVoiceCount;
  const uint64_t pair_slots = end.crowd_pair_slots + end.refused_pair_slots -
                              start.crowd_pair_slots - start.refused_pair_slots;
  return static_cast<double>(pair_slots) / static_cast<double>(end.crowd_slots - start.crowd_slots);
}

}  // namespace

void SlotBudget::SetUtilization(TimePoint now, double utilization) {
  speed_ = std::exchange(lowest_speed_, 1);
  // A stall of the host inflates one or two samples.
  const double recent = std::min(utilization, std::exchange(utilization_, utilization));
  const double sustained = std::min(recent, std::exchange(recent_utilization_, recent));
  const double voice_count = GetMeanVoiceCount(sampled_work_, window_.work);
  sampled_work_ = window_.work;
  if (!has_lagged_) {
    baseline_utilization_ = sustained;
    baseline_voice_count_ = voice_count;
  }
  const bool is_saturated =
      !std::exchange(has_lagged_, false) && utilization >= kSaturatedUtilization;
  saturated_sample_count_ =
      is_saturated && limits_.is_economizing ? saturated_sample_count_ + 1 : 0;
  if (utilization < kMinNarrowbandUtilization) limits_.is_narrowband = limits_.IsRefusing();
  if (sustained > kRetryUtilization) busy_time_ = now;
  if (sustained > kMaxShortMixUtilization) {
    limits_.is_economizing = true;
  } else if (utilization < kMaxShortMixUtilization / 2 || now >= busy_time_ + kRetryInterval) {
    limits_.is_economizing = limits_.IsRefusing();
  }
}

LoadLimits SlotBudget::PlanSlots(TimePoint now, Duration lag, const MixWork& work) {
  const bool is_behind = lag > kFrameDuration / 2;
  has_lagged_ |= is_behind;
  // A surge explains a lag, so no window has to tell it from a stall.
  if (IsSurging(work)) {
    limits_.is_economizing = true;
    busy_time_ = now;
    limits_.is_narrowband |= lag > kFrameDuration;
    if (lag > kMaxCrowdLag) limits_.voice_limit = kProtectedVoiceCount;
  }
  const Duration elapsed = now - window_.start;
  if (elapsed < kWindowFrameCount * kFrameDuration) return limits_;

  // A stall slows one window, and the next one catches up. Too much work slows both.
  const double last_speed =
      1 - ToSeconds(lag + window_.skipped_time - window_.lag) / ToSeconds(elapsed);
  const double speed = std::max(last_speed, std::exchange(previous_speed_, last_speed));
  const bool is_falling_behind = is_behind && speed < 1;
  const bool has_crowd = work.crowd_slots > window_.work.crowd_slots;
  const bool has_lowest_limits =
      limits_.is_economizing && (limits_.voice_limit == kProtectedVoiceCount || !has_crowd);
  if (is_falling_behind && has_lowest_limits && lag > kWindowFrameCount * kFrameDuration)
    lowest_speed_ = std::clamp(speed, 0.0, lowest_speed_);
  const bool is_saturated = saturated_sample_count_ >= 2;
  const Duration max_lag = limits_.is_narrowband ? kMaxCrowdLag : kMaxLosslessStall;
  const bool lacks_time = limits_.is_economizing && is_falling_behind && lag > max_lag;
  if (has_crowd && !limits_.is_narrowband && (lacks_time || is_saturated)) {
    limits_.is_narrowband = true;
    saturated_sample_count_ = 0;
  } else if (has_crowd && lacks_time) {
    limits_.voice_limit = kProtectedVoiceCount;
  } else if ((limits_.IsRefusing() || is_saturated) && window_.skipped_time == 0us) {
    // A window with a skip may lack every crowded mix, as if the cheer had ended.
    // An engine that is behind has no idle time, so its speed is its throughput.
    const double load = is_behind ? 1 / std::max(speed, 0.1) : std::max(utilization_, 0.5);
    const double catch_up_share = std::min(0.5F, ToSeconds(lag) / ToSeconds(2 * kMaxPositionAge));
    const double work_factor = (kRefusingUtilization - catch_up_share) / load;
    // Two or three windows use each sample of the utilization.
    ScaleWork(work, is_behind ? work_factor : std::sqrt(work_factor));
  }
  if (is_falling_behind) {
    limits_.is_economizing = true;
    busy_time_ = now;
  }
  window_ = {.start = now, .lag = lag, .work = work};
  return limits_;
}

bool SlotBudget::IsSurging(const MixWork& work) const {
  const double growth = GetMeanVoiceCount(window_.work, work) / baseline_voice_count_;
  return growth > kMinSurgeGrowth && growth * baseline_utilization_ > 1;
}

void SlotBudget::ScaleWork(const MixWork& work, double work_factor) {
  const auto count_work = [&](uint64_t MixWork::*counter) {
    return static_cast<double>(work.*counter - window_.work.*counter);
  };
  const double crowd_slots = count_work(&MixWork::crowd_slots);
  const bool has_refused = count_work(&MixWork::refused_pair_slots) > 0;
  if (crowd_slots == 0 || (work_factor >= 1 && !has_refused)) {
    limits_.voice_limit = SIZE_MAX;
    return;
  }
  const double mean_voice_count = count_work(&MixWork::crowd_pair_slots) / crowd_slots;
  const auto limit = static_cast<double>(limits_.voice_limit);
  const double change = (work_factor - 1) * count_work(&MixWork::mixed_pair_slots) / crowd_slots;
  limits_.voice_limit = static_cast<size_t>(std::max<double>(
      kProtectedVoiceCount,
      std::round((has_refused ? limit : std::min(limit, mean_voice_count)) + change)));
}

}  // namespace localemix
