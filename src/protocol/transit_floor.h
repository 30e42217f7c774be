#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"

namespace localemix {

// The lowest transit time of a link's current route, from any origin. It falls at once, but rises
// only to a level that two consecutive periods share. So it ignores packets that a stall has held,
// and a queue that grows or drains.
class TransitFloor {
 public:
  void AddSample(TimePoint arrival, Duration transit) {
    if (arrival >= period_end_) {
      const auto [lower, upper] = std::ranges::minmax(minima_);
      if (upper - lower <= kMaxDifference) floor_ = lower;
      minima_ = {transit, minima_[0]};
      period_end_ = arrival + kPeriod;
    }
    minima_[0] = std::min(minima_[0], transit);
    floor_ = std::min(floor_, transit);
  }

  // Both need one sample.
  void LowerFloor(Duration decrease) { floor_ -= decrease; }
  Duration GetFloor() const { return floor_; }

 private:
  static constexpr Duration kPeriod = 200ms;
  static constexpr Duration kMaxDifference = 8ms;
  static constexpr Duration kNoSample = kDistantFuture.time_since_epoch();

  std::array<Duration, 2> minima_{kNoSample, kNoSample};  // The current period's is first.
  TimePoint period_end_ = kDistantPast;
  Duration floor_ = kNoSample;
};

}  // namespace localemix
