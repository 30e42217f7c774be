#include "client/playout_scheduler.h"

#include <algorithm>

namespace localemix {
namespace {

constexpr Duration kMaxMargin = 4ms;
constexpr Duration kMarginIncrease = 250us;
constexpr Duration kMarginDecrease = 10us;
// Each splice is a small artifact, so the timeline keeps this much excess until the next silence.
constexpr Duration kShrinkThreshold = 2ms;
constexpr Duration kMaxCarriedJitter = 30ms;
constexpr Duration kMaxBufferDepth = 1s;

}  // namespace

void PlayoutScheduler::SwitchMixer(Duration one_way_delay) {
  const Duration jitter =
      std::clamp(estimator_.GetBound() - one_way_delay_, 0us, kMaxCarriedJitter);
  estimator_ = DelayEstimator(one_way_delay + jitter);
  one_way_delay_ = one_way_delay;
}

void PlayoutScheduler::ObserveDelay(TimePoint now, Duration delay, Duration one_way_delay) {
  estimator_.AddSample(now, delay);
  one_way_delay_ = one_way_delay;
}

TimePoint PlayoutScheduler::ScheduleMix(TimePoint now, const ReceivedEmission& emission) {
  const Mix& mix = *emission.mix;
  const TimePoint target = std::min(emission.local_start + GetTargetDelay(), now + kMaxBufferDepth);
  const TimePoint earliest = std::max(now, last_play_time_ + last_duration_ / 2 + 1us);
  TimePoint play_time = std::max(target, earliest);
  if (emission.fencing_token == last_token_ && !mix.starts_spurt) {
    const TimePoint contiguous = last_play_time_ + (emission.mixer_start - last_mixer_start_);
    margin_ += contiguous < now ? kMarginIncrease : -kMarginDecrease;
    margin_ = std::clamp(margin_, kMinMargin, kMaxMargin);
    if (contiguous >= earliest && contiguous <= play_time + kShrinkThreshold)
      play_time = contiguous;
  }
  last_token_ = emission.fencing_token;
  last_mixer_start_ = emission.mixer_start;
  last_play_time_ = play_time;
  last_duration_ = std::min(mix.slot_count * kSlotDuration, kFrameDuration);
  return play_time;
}

}  // namespace localemix
