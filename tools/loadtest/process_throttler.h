#pragma once

#include <sys/types.h>

#include <thread>

#include "testbed/cpu_throttle.h"

namespace localemix {

// Stops and continues a process group on the schedule of a CpuThrottle. The group runs freely
// once this object is destroyed.
class ProcessThrottler {
 public:
  ProcessThrottler(pid_t process_group, CpuThrottle throttle);

  double GetShare() const { return throttle_.GetShare(); }

 private:
  CpuThrottle throttle_;
  std::jthread thread_;
};

}  // namespace localemix
