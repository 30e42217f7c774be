#include "protocol/clock_sync.h"

#include <algorithm>
#include <utility>

namespace localemix {
namespace {

// The offset from the first few exchanges of a link is inaccurate.
constexpr Duration kClockSettlingTime = 700ms;
constexpr Duration kWindowDuration = 1s;
constexpr int kMinWindowSamples = 3;
constexpr Duration kMaxRoundTrip = 60s;
// Limits the weight of one stall in the jitter estimate.
constexpr Duration kMaxJitterStep = 4ms;
// A converged offset moves by at most 1/500 of the elapsed time. That follows any real drift, and
// ignores the asymmetric exchanges that straddle a route change.
constexpr int kSlewDivisor = 500;
// For the same reason, a larger step waits until an exchange that began after it agrees.
constexpr Duration kMaxUnconfirmedStep = 6ms;
// In the first samples, a step of up to this size more likely corrects the effect of jitter.
constexpr int kInitialSampleCount = 10;
constexpr Duration kMaxInitialError = 25ms;
// Jitter changes every round trip, and a route change only one at a time.
constexpr int kMinVaryingCount = 2;
// Round trips that exceed the estimate by this much, for this long, are on another route.
constexpr Duration kMinRouteChange = 16ms;
constexpr Duration kRouteConfirmationTime = 400ms;
constexpr Duration kMaxSteadyVariation = 2ms;  // Of each direction's delay.
constexpr Duration kMaxSettledStep = 3ms;
constexpr Duration kStepSettlingTime = 300ms;

}  // namespace

LinkTiming ClockSync::MakeTiming(TimePoint now) const {
  if (newest_stamp_ == kDistantPast) return {.stamp = now};
  return {now, newest_stamp_, std::max(now - newest_arrival_, 0us)};
}

void ClockSync::ReceiveTiming(TimePoint arrival, const LinkTiming& timing) {
  if (timing.stamp > newest_stamp_) {
    newest_stamp_ = timing.stamp;
    newest_arrival_ = arrival;
  }
  transit_.AddSample(arrival, arrival - timing.stamp);
  const Duration elapsed = arrival - timing.echoed_stamp;
  if (timing.hold_time < 0us || elapsed < 0us || elapsed > kMaxRoundTrip) return;
  newest_echo_ = std::max(newest_echo_, timing.echoed_stamp);

  const OffsetBounds sample{timing.stamp - arrival,
                            timing.stamp - timing.hold_time - timing.echoed_stamp};
  const bool has_varied =
      std::chrono::abs(sample.GetWidth() - latest_round_trip_) > kMaxSettledStep;
  varying_count_ =
      static_cast<int8_t>(has_varied ? std::min(varying_count_ + 1, kMinVaryingCount) : 0);
  if (!IsSynchronized()) {
    offset_ = sample.GetMiddle();
    settled_time_ = arrival + kClockSettlingTime;
    ResetBounds(sample);
    window_start_ = arrival;
  } else if (!has_second_exchange_ && timing.echoed_stamp >= window_start_) {
    // The first exchange may straddle a route change, so a successor that disagrees replaces it.
    has_second_exchange_ = true;
    if (std::chrono::abs(sample.GetMiddle() - offset_) > 2 * kMaxUnconfirmedStep) {
      replaced_offset_ = offset_;
      if (!has_varied) offset_ = sample.GetMiddle();  // The previous sample confirms it.
      ResetBounds(sample);
    }
    window_start_ = arrival;
    sample_count_ = 0;
  } else if (!has_converged_ && !is_confirmed_ && replaced_offset_ && !has_varied &&
             std::chrono::abs(sample.GetMiddle() - *replaced_offset_) <= kMaxSettledStep) {
    // It was the second exchange that straddled the change.
    replaced_offset_.reset();
    ResetBounds(sample);
  } else if (sample_count_ >= kMinWindowSamples && arrival - window_start_ >= kWindowDuration) {
    StartWindow(arrival, sample);
  }
  if (!is_confirmed_) FollowSteadyRoute(arrival, timing.echoed_stamp, sample);
  FollowSlowerRoute(arrival, sample);
  current_ = current_.Intersect(sample);
  ++sample_count_;
  UpdateEstimates(arrival, sample);
  latest_round_trip_ = sample.GetWidth();
  const Duration excess = std::max(latest_round_trip_ - round_trip_, 0us);
  jitter_ += std::min(excess - jitter_, kMaxJitterStep) / 32;
  if (transit_.IsConfirmed()) {
    assumed_round_trip_.reset();
  } else if (transit_.IsQueueLikely()) {
    AssumeRoute(0us);
  }
}

void ClockSync::AssumeRoute(Duration route_round_trip) {
  if (!IsSynchronized() || transit_.IsConfirmed()) return;
  assumed_round_trip_ =
      std::clamp(route_round_trip, 0us, assumed_round_trip_.value_or(round_trip_));
  transit_.LimitFloor(*assumed_round_trip_ - current_.Intersect(previous_).upper);
}

Duration ClockSync::GetUncertainty() const {
  // A suspicion only widens margins, whereas a lower floor drops speech.
  if (!assumed_round_trip_ && (transit_.IsConfirmed() || !transit_.IsQueueSuspected())) return 0us;
  const Duration route_delay = assumed_round_trip_.value_or(0us) / 2;
  return std::max(current_.Intersect(previous_).upper - route_delay - offset_, 0us);
}

TimeInterval ClockSync::ToLocalInterval(TimeInterval remote) const {
  OffsetBounds bounds = current_.Intersect(previous_);
  if (IsSettled(update_time_) && !assumed_round_trip_) {
    const Duration max_error = round_trip_ / 8 + jitter_ + kMaxUnconfirmedStep;
    bounds = bounds.Intersect({offset_ - max_error, offset_ + max_error});
  }
  // On a very short link, drift can make the bounds cross.
  return {remote.start - std::max(bounds.lower, bounds.upper),
          remote.end - std::min(bounds.lower, bounds.upper)};
}

void ClockSync::ResetBounds(const OffsetBounds& sample) {
  current_ = previous_ = sample;
  lowest_round_trip_ = sample.GetWidth();
}

void ClockSync::FollowSlowerRoute(TimePoint arrival, const OffsetBounds& sample) {
  const bool is_slow = sample.GetWidth() > round_trip_ + kMinRouteChange + jitter_;
  slow_time_ = is_slow ? std::min(slow_time_, arrival) : kDistantFuture;
  if (arrival - slow_time_ < kRouteConfirmationTime) return;
  previous_ = current_ = sample;
  slow_time_ = kDistantFuture;
  if (is_confirmed_) return;
  has_converged_ = true;
  window_start_ = arrival;
  sample_count_ = 0;
}

void ClockSync::FollowSteadyRoute(TimePoint arrival, TimePoint echoed_stamp,
                                  const OffsetBounds& sample) {
  if (steady_time_ == kDistantFuture ||
      std::max(std::chrono::abs(sample.lower - steady_.lower),
               std::chrono::abs(sample.upper - steady_.upper)) > kMaxSteadyVariation) {
    steady_ = sample;
    steady_time_ = arrival;
    steady_count_ = 0;
  }
  // If one exchange begins after another has ended, they cannot both straddle a change of delay.
  if (++steady_count_ < kMinWindowSamples || echoed_stamp < steady_time_) return;
  is_confirmed_ = true;
  const Duration middle = steady_.Intersect(sample).GetMiddle();
  const OffsetBounds bounds = current_.Intersect(previous_);
  if (std::chrono::abs(middle - offset_) <= kMaxSettledStep || middle < bounds.lower ||
      middle > bounds.upper)
    return;
  ResetBounds(sample);
  SetOffset(arrival, middle);
}

void ClockSync::StartWindow(TimePoint arrival, const OffsetBounds& sample) {
  // Under jitter, it takes a further window to confirm or replace the offset of the first.
  if (!is_confirmed_ && has_converged_) {
    is_confirmed_ = std::chrono::abs(current_.GetMiddle() - offset_) <= kMaxUnconfirmedStep;
    if (!is_confirmed_ && sample_count_ >= kInitialSampleCount)
      SetOffset(arrival, current_.GetMiddle());
  }
  has_converged_ = true;
  previous_ = std::exchange(current_, sample);
  window_start_ = arrival;
  sample_count_ = 0;
}

void ClockSync::SetOffset(TimePoint arrival, Duration offset) {
  if (std::chrono::abs(offset - std::exchange(offset_, offset)) > kMaxSettledStep)
    settled_time_ = std::max(settled_time_, arrival + kStepSettlingTime);
}

void ClockSync::UpdateEstimates(TimePoint arrival, const OffsetBounds& sample) {
  const OffsetBounds bounds = current_.Intersect(previous_);
  round_trip_ = std::max(bounds.GetWidth(), 0us);
  const Duration middle = bounds.lower + round_trip_ / 2;
  const Duration max_slew = std::max(arrival - update_time_, 0us) / kSlewDivisor + 1us;
  lowest_round_trip_ = std::min(lowest_round_trip_ + max_slew, round_trip_);
  const bool has_initial_jitter =
      !has_converged_ && sample_count_ <= kInitialSampleCount && varying_count_ >= kMinVaryingCount;
  const bool is_step = std::chrono::abs(middle - offset_) >
                       (has_initial_jitter ? kMaxInitialError : kMaxUnconfirmedStep);
  // A slower or more jittery route changes no clock, and measures it worse.
  const bool is_accurate = round_trip_ <= lowest_round_trip_ + kMaxUnconfirmedStep;
  // A relayed path changes one leg at a time, and each stage suggests another step.
  if (std::chrono::abs(middle - std::exchange(middle_, middle)) > kMaxUnconfirmedStep)
    step_time_ = kDistantFuture;
  const bool confirms_step =
      newest_echo_ >= step_time_ && std::chrono::abs(sample.GetMiddle() - middle) <
                                        std::chrono::abs(sample.GetMiddle() - offset_);
  const bool is_refuted = offset_ < bounds.lower || offset_ > bounds.upper;
  const bool adopts_middle =
      is_step ? (confirms_step && is_accurate) || is_refuted : !has_converged_ && is_accurate;
  // A queue in one direction would otherwise pull the offset by more than any clock drifts.
  const Duration slew = is_accurate ? max_slew : max_slew / 10 + 1us;
  const Duration offset =
      adopts_middle ? middle : std::clamp(middle, offset_ - slew, offset_ + slew);
  step_time_ = is_step && offset != middle ? std::min(step_time_, arrival) : kDistantFuture;
  SetOffset(arrival, std::clamp(offset, bounds.lower, bounds.lower + round_trip_));
  const bool expects_step = is_step && is_accurate && !has_converged_;
  if (expects_step) settled_time_ = std::max(settled_time_, arrival + kStepSettlingTime);
  update_time_ = arrival;
}

}  // namespace localemix
