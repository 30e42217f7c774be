#include "protocol/clock_sync.h"

#include <algorithm>

namespace localemix {
namespace {

constexpr Duration kWindowDuration = 1s;
constexpr int kMinWindowSamples = 3;
constexpr Duration kMaxRoundTrip = 60s;
// Limits the weight of one stall in the jitter estimate.
constexpr Duration kMaxJitterStep = 10ms;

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
  const Duration elapsed = arrival - timing.echoed_stamp;
  if (timing.hold_time < 0us || elapsed < 0us || elapsed > kMaxRoundTrip) return;
  newest_echo_ = std::max(newest_echo_, timing.echoed_stamp);

  const Duration round_trip = std::max(elapsed - timing.hold_time, 0us);
  const Sample sample{round_trip, timing.stamp + round_trip / 2 - arrival};
  if (!IsSynchronized() ||
      (sample_count_ >= kMinWindowSamples && arrival - window_start_ >= kWindowDuration)) {
    previous_ = IsSynchronized() ? current_ : sample;
    current_ = sample;
    window_start_ = arrival;
    sample_count_ = 0;
  } else if (round_trip <= current_.round_trip) {
    current_ = sample;
  }
  ++sample_count_;
  jitter_ += std::min(round_trip - GetRoundTrip() - jitter_, kMaxJitterStep) / 32;
}

}  // namespace localemix
