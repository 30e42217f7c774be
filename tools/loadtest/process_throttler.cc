#include "loadtest/process_throttler.h"

#include <csignal>

#include "base/result.h"
#include "loadtest/emulator_thread.h"
#include "net/clock.h"

namespace localemix {

ProcessThrottler::ProcessThrottler(pid_t process_group, CpuThrottle throttle)
    : throttle_(throttle) {
  LOCALEMIX_CHECK(process_group > 1);
  thread_ = std::jthread([process_group, throttle](const std::stop_token& stop_token) {
    PrioritizeThread("throttle");
    while (!stop_token.stop_requested() && kill(-process_group, SIGSTOP) == 0) {
      SleepUntil(ReadClock() + CpuThrottle::kPeriod - throttle.GetRunTime());
      kill(-process_group, SIGCONT);
      SleepUntil(ReadClock() + throttle.GetRunTime());
    }
  });
}

}  // namespace localemix
