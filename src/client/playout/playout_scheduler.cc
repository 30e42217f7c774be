#include "client/playout/playout_scheduler.h"

#include <algorithm>
#include <utility>

#include "jitter/jitter_config.h"

namespace localemix {

void PlayoutScheduler::SwitchMixer(Duration one_way_delay) {
  estimator_.ShiftDelays(one_way_delay - one_way_delay_);
  one_way_delay_ = one_way_delay;
}

void PlayoutScheduler::ObserveDelay(TimePoint now, Duration delay, Duration one_way_delay) {
  if (estimator_.HasSamples()) stall_margin_.AddSample(delay - estimator_.GetRequiredDelay());
  estimator_.AddSample(now, delay);
  one_way_delay_ = one_way_delay;
}

Duration PlayoutScheduler::GetTargetDelay() const {
  const Duration required_delay = estimator_.GetRequiredDelay();
  const Duration allowance = std::min({spare_.allowance, max_margins_[0], max_margins_[1]});
  return std::max({std::min(estimator_.GetPreferredDelay(margin_), required_delay + allowance),
                   std::min(estimator_.GetRepeatedDelay(), required_delay + spare_.limit / 2),
                   required_delay + std::min(stall_margin_.GetMargin(), spare_.headroom / 2)});
}

Duration PlayoutScheduler::ShortenLastMix(const ReceivedEmission& emission) {
  const Duration distance = emission.mixer_start - last_mixer_start_;
  if (emission.fencing_token != last_token_ || emission.mix->starts_spurt ||
      distance < 2 * kSlotDuration || distance >= last_duration_)
    return {};
  return std::exchange(last_duration_, distance) - distance;
}

TimePoint PlayoutScheduler::ScheduleMix(TimePoint now, const ReceivedEmission& emission) {
  ObservePairs(now, *emission.mix);
  const auto get_play_time = [&](Duration delay) {
    return std::clamp(emission.local_start + delay, now + kJitterConfig.min_margin,
                      now + kJitterConfig.max_depth);
  };
  const TimePoint target = get_play_time(GetTargetDelay());
  const TimePoint earliest = GetEarliestPlayTime(now);
  const TimePoint latest = get_play_time(GetMaxDelay()) + kJitterConfig.min_margin / 4;
  const Duration max_change = std::min(last_duration_, emission.mix->slot_count * kSlotDuration) /
                              kJitterConfig.resampling_divisor;
  const std::optional<TimePoint> contiguous = FindContiguousTime(emission);
  const bool is_step = !contiguous || *contiguous + max_change < earliest || *contiguous > latest;

  follows_step_ = is_step && (contiguous || earliest > target);

  TimePoint play_time = target;
  if (!is_step) {
    // The dead band keeps a steady link from being resampled at all.
    const bool is_on_target =
        std::chrono::abs(*contiguous - target) <= kJitterConfig.min_margin / 4;
    play_time = is_on_target
                    ? *contiguous
                    : std::clamp(target, *contiguous - max_change, *contiguous + max_change);
  }
  play_time = std::max(std::min(play_time, emission.play_deadline), earliest);
  const Duration overlap = last_play_time_ + last_duration_ - play_time;
  cut_duration_ = overlap > max_change ? cut_duration_ + overlap : 0us;
  RecordMix(emission, play_time);
  return play_time;
}

Duration PlayoutScheduler::GetMaxDelay() const {
  // A splice directly after a step is part of the same audible event.
  if (follows_step_) return GetTargetDelay();
  return std::min(
      estimator_.GetPreferredDelay() + estimator_.GetMaxExcess(),
      estimator_.GetRequiredDelay() + std::max(spare_.limit, kJitterConfig.estimate_error));
}

SpareDelay PlayoutScheduler::GetSpareDelay(const SpeakerSummary& summary) const {
  const Duration base_delay = FromCompactDelay(summary.age) - summary.wait_slots * kSlotDuration +
                              estimator_.GetRequiredDelay() + 2 * kCodecLookAhead;
  return ComputeSpareDelay(base_delay, summary.best_route_ms * 1ms);
}

void PlayoutScheduler::ObservePairs(TimePoint now, const Mix& mix) {
  if (now >= period_end_) {
    const Duration period = kJitterConfig.pair_timeout * 2 / 3;
    max_margins_ = {SpareDelay::kUnlimited,
                    now < period_end_ + period ? max_margins_[0] : SpareDelay::kUnlimited};
    period_end_ = now + period;
  }
  margin_ = mix.expects_marginal_pair ? kJitterConfig.distant_margin : kJitterConfig.full_margin;
  spare_ = {};
  for (const FrameStart& start : frame_starts_) {
    if (start.play_time + 2 * kFrameDuration > now) spare_.LimitTo(start.spare);
  }
  for (const SpeakerSummary& summary : mix.speakers) {
    const SpareDelay spare = GetSpareDelay(summary);
    spare_.LimitTo(spare.Subtract(summary.wait_slots * kSlotDuration));
    // The pair's next spurt may wait longer for its mixes.
    max_margins_[0] = std::min({max_margins_[0], spare.allowance / 2,
                                spare.Subtract(kFrameDuration / 2 - kSlotDuration).limit / 2});
  }
}

std::optional<TimePoint> PlayoutScheduler::FindContiguousTime(
    const ReceivedEmission& emission) const {
  if (!emission.mix) return std::nullopt;
  if (emission.fencing_token == last_token_) {
    if (emission.mix->starts_spurt) return std::nullopt;
    return last_play_time_ + (emission.mixer_start - last_mixer_start_);
  }
  // Mixers share no clock or slot grid, so a speaker who continues aligns their timelines.
  for (const FrameStart& start : frame_starts_) {
    for (const SpeakerSummary& summary : emission.mix->speakers) {
      if (summary.speaker_id == start.speaker_id) return start.play_time + kFrameDuration;
    }
  }
  return std::nullopt;
}

void PlayoutScheduler::RecordMix(const ReceivedEmission& emission, TimePoint play_time) {
  last_token_ = emission.fencing_token;
  last_mixer_start_ = emission.mixer_start;
  last_play_time_ = play_time;
  last_duration_ = std::min(emission.mix->slot_count * kSlotDuration, kFrameDuration);
  std::erase_if(frame_starts_, [&](const FrameStart& start) {
    return start.play_time + kFrameDuration < play_time + last_duration_ / 2;
  });
  for (const SpeakerSummary& summary : emission.mix->speakers)
    frame_starts_.push_back({summary.speaker_id, play_time,
                             GetSpareDelay(summary).Subtract(summary.wait_slots * kSlotDuration)});
}

}  // namespace localemix
