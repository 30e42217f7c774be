#include "mixing/slot_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace localemix {
namespace {

struct BudgetConfig {
  // Listeners are mixed in phases, so only whole frames have a representative amount of work. This
  // is also the lag at which refusals start.
  Duration window = 2 * kFrameDuration;
  // Short mixes end above this utilization. They at most double the work, so they resume at once
  // below half of it, and on trial after `retry_interval` below `retry_utilization`.
  double max_short_mix_utilization = 0.85;
  double retry_utilization = 0.7;
  Duration retry_interval = 4s;
  // Far voices go to half the rate above the first, which saves up to a sixth of a core's work.
  // They return once the utilization has stayed below the second for `half_rate_hold`.
  double max_full_rate_utilization = 0.92;
  double min_half_rate_utilization = 0.75;
  Duration half_rate_hold = 400ms;
  // At half the rate, refusing nine tenths of the voices saves a quarter of the work at most. A
  // core then refuses only if its lag would exceed `max_half_rate_lag` after `lag_forecast`.
  Duration max_half_rate_lag = 120ms;
  Duration lag_forecast = 200ms;
  // The target during refusals. Each point of idle time costs many of them.
  double refusing_utilization = 0.95;
  // The voice limit rises twice as fast after each sample that leaves this much of the idle time.
  double slow_rise_ratio = 0.75;
  double min_idle_share = 0.015;
  double max_rise_gain = 16;
  double max_amplified_factor = 1.1;  // Of the work, in one window.
  // A surge starts when the voices in range of a crowd's listeners exceed their recent average by
  // this factor. Each window has this weight in that average.
  double surge_growth = 1.75;
  double voice_average_weight = 0.05;
  double large_crowd_voice_count = 400;
  // Work that has left idle time fits again after a slowdown of the host. So its refusals end, on
  // trial, once the engine has caught up.
  double max_proven_utilization = 0.92;
  double proven_margin = 1.1;
  Duration proven_lifetime = 2s;
  Duration min_proof_duration = 200ms;
  // A long lag makes such a crowd's mixes half as dear again: its poses turn stale, and its samples
  // leave the caches. So once it has had to skip, it keeps a short lag for a while.
  Duration max_crowd_lag = 70ms;
  Duration crowd_shortage_memory = 300ms;
  Duration shortage_memory = 2s;  // A shortage of 2% causes a lag of `window` in this time.
};
constexpr BudgetConfig kConfig;

}  // namespace

void SlotBudget::SetUtilization(TimePoint now, double utilization) {
  speed_ = std::exchange(lowest_speed_, 1);
  AdaptRiseGain(std::exchange(utilization_, utilization));
  // Catching up takes all of the time at any load, so the busy time counts for the mixed time.
  const Duration elapsed = now - std::exchange(sample_time_, now);
  const Duration recovered_lag = std::max(std::exchange(sample_lag_, lag_) - lag_, 0us);
  loads_.AddSample(utilization * ToSeconds(elapsed) / ToSeconds(elapsed + recovered_lag + 1us));
  lag_onsets_.AddSample(std::exchange(has_lag_onset_, false) ? 1 : 0);
  // A stall of the host inflates one or two samples. A thread that waits for its core in most
  // samples has no spare time, however little of it counts as busy.
  const double sustained = lag_onsets_.FindMedian() > 0 ? 1 : loads_.FindMin();
  if (sustained > kConfig.retry_utilization) busy_time_ = now;
  if (sustained > kConfig.max_short_mix_utilization) {
    limits_.uses_long_mixes = true;
  } else if (utilization < kConfig.max_short_mix_utilization / 2 ||
             now >= busy_time_ + kConfig.retry_interval) {
    limits_.uses_long_mixes =
        limits_.IsRefusing() || (limits_.uses_long_mixes && has_speaker_surge_);
  }
  if (sustained > kConfig.max_full_rate_utilization || limits_.IsRefusing() ||
      (limits_.uses_half_rate && utilization > kConfig.min_half_rate_utilization))
    half_rate_end_ = now + kConfig.half_rate_hold;
  limits_.uses_half_rate = limits_.uses_long_mixes && now < half_rate_end_;
  if (limits_.IsRefusing()) refusal_time_ = now;
  if (utilization <= kConfig.max_proven_utilization && lag_ < kFrameDuration / 2 &&
      now - refusal_time_ > kConfig.min_proof_duration) {
    proven_voice_count_ = sample_voice_count_;
    proven_time_ = now;
  }
  sample_voice_count_ = voice_count_;
}

SlotBudget::Plan SlotBudget::PlanSlots(TimePoint now, Duration lag, const MixWork& work) {
  if (lag > kFrameDuration / 2) behind_time_ = now;
  has_lag_onset_ |= lag > kFrameDuration / 2 && behind_since_ == kDistantFuture;
  behind_since_ = lag > kFrameDuration / 2 ? std::min(behind_since_, now) : kDistantFuture;
  window_.has_stall |= lag - lag_ > kFrameDuration;
  if (now - window_.start >= kConfig.window) {
    UpdateLimits(now, lag, work);
    window_ = {.start = now, .lag = lag, .work = work};
  }
  const Duration skip = DecideSkip(now, lag);
  window_.skipped_time += skip;
  sample_lag_ -= skip;
  lag_ = lag - skip;
  return {limits_, skip};
}

void SlotBudget::UpdateLimits(TimePoint now, Duration lag, const MixWork& work) {
  // A stall slows one window, and the next one catches up. Too much work slows both.
  const double last_speed =
      1 - ToSeconds(lag + window_.skipped_time - window_.lag) / ToSeconds(now - window_.start);
  const double previous_speed = std::exchange(previous_speed_, last_speed);
  // The work of a cheer multiplies within a few windows, so its first slow window counts, unless
  // a stall explains it.
  has_speaker_surge_ = DetectSpeakerSurge(work);
  const bool is_urgent = has_speaker_surge_ && !window_.has_stall;
  const double speed = is_urgent ? last_speed : std::max(last_speed, previous_speed);
  const bool is_behind = behind_since_ <= now;
  // The window before a stall has a speed of about 1, on either side of it.
  const bool is_falling_behind =
      speed < 1 && (is_urgent ? is_behind : behind_since_ <= window_.start);
  const bool has_crowd = work.crowd_slots > window_.work.crowd_slots;
  // Catching up explains the samples of the utilization that follow it.
  const bool is_saturated =
      loads_.FindMin() >= kSaturatedUtilization && now - behind_time_ > kMaxPositionAge;
  const double expected_lag =
      ToSeconds(lag) + std::max(1 - speed, 0.0) * ToSeconds(kConfig.lag_forecast);
  const bool has_half_rate_mixes = work.half_rate_slots > window_.work.half_rate_slots;
  if (has_crowd) has_half_rate_mixes_ = has_half_rate_mixes;
  const bool tolerates_lag =
      has_half_rate_mixes && expected_lag <= ToSeconds(kConfig.max_half_rate_lag);
  const bool scales_work =
      tolerates_lag ? limits_.IsRefusing() && !is_behind : limits_.IsRefusing() || is_saturated;
  if (is_falling_behind && limits_.uses_long_mixes && lag > kConfig.window && !tolerates_lag) {
    if (!has_crowd || limits_.voice_limit == kProtectedVoiceCount)
      lowest_speed_ = std::clamp(speed, 0.0, lowest_speed_);
    if (has_crowd && limits_.voice_limit != kProtectedVoiceCount) {
      limits_.voice_limit = kProtectedVoiceCount;
      const double voice_count =
          static_cast<double>(work.mixed_pair_slots - window_.work.mixed_pair_slots) /
          static_cast<double>(work.crowd_slots - window_.work.crowd_slots);
      shortage_voice_count_ = std::max(shortage_voice_count_, speed * voice_count);
    }
  } else if (limits_.IsRefusing() && !is_behind && has_crowd && FitsProvenWork(now)) {
    limits_.voice_limit = SIZE_MAX;
    proven_time_ = kDistantPast;
  } else if (scales_work && window_.skipped_time == 0us) {
    // A window with a skip may lack every crowded mix, as if the cheer had ended.
    // An engine that is behind has no idle time, so its speed gives its load.
    const double load = is_behind ? 1 / std::max(speed, 0.1) : std::max(utilization_, 0.5);
    const double catch_up_share = std::min(0.5F, ToSeconds(lag) / ToSeconds(2 * kMaxPositionAge));
    double work_factor = (kConfig.refusing_utilization - catch_up_share) / load;
    // A voice costs the most in its first mix, so none is added to a long lag.
    if (lag > kConfig.window && has_crowd &&
        work.refused_pair_slots > window_.work.refused_pair_slots)
      work_factor = std::min(work_factor, 1.0);
    // Two or three windows use each sample of the utilization.
    if (!is_behind) work_factor = std::sqrt(work_factor);
    if (!is_behind && work_factor > 1 && work_factor < kConfig.max_amplified_factor)
      work_factor = std::min(1 + rise_gain_ * (work_factor - 1), kConfig.max_amplified_factor);
    ScaleWork(work, work_factor);
  }
  // The start of a cheer nearly triples the work. A later change of length would add to it, because
  // it changes the delay of half of the pairs.
  if (is_falling_behind ||
      (has_speaker_surge_ && baseline_utilization_ > kConfig.max_short_mix_utilization / 3)) {
    limits_.uses_long_mixes = true;
    busy_time_ = now;
  }
  // The first mixes of a cheer cost the most, because they name each voice.
  if (is_falling_behind || (has_speaker_surge_ && limits_.uses_long_mixes &&
                            utilization_ > kConfig.min_half_rate_utilization)) {
    limits_.uses_half_rate = true;
    half_rate_end_ = now + kConfig.half_rate_hold;
  }
}

// The pairs can be under a fifth of the work, and a rise in proportion to them then takes seconds.
void SlotBudget::AdaptRiseGain(double previous_utilization) {
  const double idle_share = kConfig.refusing_utilization - utilization_;
  const double previous_idle_share = kConfig.refusing_utilization - previous_utilization;
  if (!limits_.IsRefusing() || idle_share < kConfig.min_idle_share) {
    rise_gain_ = 1;
  } else if (previous_idle_share > 0 &&
             idle_share > kConfig.slow_rise_ratio * previous_idle_share) {
    rise_gain_ = std::min(2 * rise_gain_, kConfig.max_rise_gain);
  }
}

bool SlotBudget::FitsProvenWork(TimePoint now) const {
  return now - proven_time_ <= kConfig.proven_lifetime &&
         voice_count_ <= kConfig.proven_margin * proven_voice_count_;
}

bool SlotBudget::DetectSpeakerSurge(const MixWork& work) {
  const uint64_t slots = work.crowd_slots - window_.work.crowd_slots;
  const uint64_t pair_slots = work.crowd_pair_slots - window_.work.crowd_pair_slots +
                              work.refused_pair_slots - window_.work.refused_pair_slots;
  voice_count_ = slots == 0 ? kProtectedVoiceCount
                            : static_cast<double>(pair_slots) / static_cast<double>(slots);
  limits_.has_large_crowd = voice_count_ >= kConfig.large_crowd_voice_count;
  average_voice_count_ =
      std::lerp(average_voice_count_, voice_count_, kConfig.voice_average_weight);
  if (voice_count_ > kConfig.surge_growth * average_voice_count_) return true;
  baseline_utilization_ = loads_.FindMin();
  return false;
}

// The engine catches up after a stall. In a shortage it cannot, so it skips its late slots early:
// they cost nothing, and the other mixes keep their delay.
Duration SlotBudget::DecideSkip(TimePoint now, Duration lag) {
  Duration skip{};
  if (limits_.IsRefusing()) {
    // A cheer ends soon, and its lag costs less than the loss of the nearest voices would.
    if (speed_ < 1 && lag > kMaxPositionAge - kFrameDuration) skip = kConfig.window;
    const bool keeps_short_lag =
        skip > 0us || (now < crowd_shortage_end_ && lag > kConfig.max_crowd_lag);
    // Each listener gets a mix between two such skips, so that they do not add up to a long gap.
    if (has_half_rate_mixes_ && keeps_short_lag && now - lag >= skip_end_ + kConfig.window) {
      crowd_shortage_end_ = now + kConfig.crowd_shortage_memory;
      skip = std::min((lag - kFrameDuration) / kFrameDuration * kFrameDuration, kMaxCrowdSkip);
    }
    if (skip > 0us) skip_end_ = now - lag + skip;
  } else if ((now < shortage_end_ && lag > kConfig.window) ||
             (speed_ < 1 && lag > kMaxPositionAge - kMaxLosslessStall &&
              now - behind_since_ > kMaxPositionAge)) {
    shortage_end_ = now + kConfig.shortage_memory;
    skip = lag;
  }
  // The positions in older frames are stale, so the engine does not catch up with those.
  return lag - skip >= kMaxPositionAge + kSlotDuration ? lag - kFrameDuration : skip;
}

void SlotBudget::ScaleWork(const MixWork& work, double work_factor) {
  const auto count_work = [&](uint64_t MixWork::*counter) {
    return static_cast<double>(work.*counter - window_.work.*counter);
  };
  const double crowd_slots = count_work(&MixWork::crowd_slots);
  const bool has_refused = count_work(&MixWork::refused_pair_slots) > 0;
  if (crowd_slots == 0 || (work_factor >= 1 && !has_refused)) {
    limits_.voice_limit = SIZE_MAX;
    shortage_voice_count_ = 0;
    return;
  }
  const double mean_voice_count = count_work(&MixWork::crowd_pair_slots) / crowd_slots;
  const auto limit = static_cast<double>(limits_.voice_limit);
  // Either count has taken at most the whole time, so its share of a factor cannot overshoot.
  const double change =
      (work_factor - 1) * std::max(count_work(&MixWork::mixed_pair_slots) / crowd_slots,
                                   work_factor > 1 ? shortage_voice_count_ : 0);
  limits_.voice_limit = static_cast<size_t>(std::max<double>(
      kProtectedVoiceCount,
      std::round((has_refused ? limit : std::min(limit, mean_voice_count)) + change)));
}

}  // namespace localemix
