#pragma once

#include <cmath>

#include "base/random.h"
#include "base/time.h"

namespace localemix {

// Converts between the trace's clock and the unsynchronised clock of one bot or simulated server.
class DriftingClock {
 public:
  static constexpr double kMaxDrift = 100e-6;

  // Draws an origin of 1 to 101 hours, and a rate error of at most kMaxDrift.
  explicit DriftingClock(uint64_t seed) {
    Random random(seed);
    origin_ = TimePoint{1h + Duration{random() % Duration{100h}.count()}};
    rate_ = 1 + kMaxDrift * (2 * random.DrawFraction() - 1);
  }

  TimePoint ToLocalTime(Duration trace_time) const {
    return origin_ + Duration{static_cast<int64_t>(std::floor(trace_time.count() * rate_))};
  }

  // Returns a trace time at which the local clock has just reached `local_time`.
  Duration ToTraceTime(TimePoint local_time) const {
    const Duration time{static_cast<int64_t>(std::ceil((local_time - origin_).count() / rate_))};
    return ToLocalTime(time) < local_time ? time + 1us : time;
  }

 private:
  TimePoint origin_;
  double rate_;
};

}  // namespace localemix
