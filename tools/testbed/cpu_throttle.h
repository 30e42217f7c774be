#pragma once

#include <algorithm>

#include "base/time.h"
#include "workload/periodic_time.h"

namespace localemix {

// The schedule of FaultAction::kThrottle: the process runs at the start of each period, and is
// stopped for the rest of it.
class CpuThrottle {
 public:
  // Below a frame, so that a throttle acts like a slower core and not like a pause.
  static constexpr Duration kPeriod = 10ms;

  // The default leaves all of the CPU time.
  explicit CpuThrottle(double percent = 100)
      : run_time_(
            std::max<Duration>(std::chrono::round<Duration>(kPeriod * (percent / 100)), 1us)) {}

  bool IsActive() const { return run_time_ < kPeriod; }
  Duration GetRunTime() const { return run_time_; }
  double GetShare() const { return ToMilliseconds(run_time_) / ToMilliseconds(kPeriod); }

  // The first time at which the process runs again after `cpu_time` of work from `start`.
  Duration GetEndTime(Duration start, Duration cpu_time) const {
    if (!IsActive()) return start + cpu_time;
    const Duration phase = GetPhase(start, kPeriod);
    const Duration total = std::min(phase, run_time_) + cpu_time;
    return start - phase + total / run_time_ * kPeriod + total % run_time_;
  }

 private:
  Duration run_time_;
};

}  // namespace localemix
