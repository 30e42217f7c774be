#pragma once

#include <array>

#include "base/time.h"

namespace localemix {

// Tracks the upper bound of the delay from a mix's start time to its arrival. One stall does not
// raise the bound, sustained jitter does, and it falls again within two seconds.
class DelayEstimator {
 public:
  explicit DelayEstimator(Duration initial_bound = {}) : bound_(initial_bound) {
    maxima_.fill(initial_bound);
  }

  void AddSample(TimePoint now, Duration delay);
  Duration GetBound() const { return bound_; }

 private:
  std::array<Duration, 8> maxima_;  // Of consecutive intervals, as a ring.
  size_t interval_index_ = 0;
  TimePoint interval_end_ = kDistantPast;
  Duration bound_;
};

}  // namespace localemix
