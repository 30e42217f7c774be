#include "loadtest/emulator_thread.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "loadtest/core_reservation.h"
#include "net/clock.h"

namespace localemix {
namespace {

// A real network does not wait for the servers' cores. Without CAP_SYS_NICE, this has no effect.
constexpr int kNiceValue = -10;

}  // namespace

void PrioritizeThread(const char* name) {
  prctl(PR_SET_NAME, name);
  prctl(PR_SET_TIMERSLACK, 1UL);
  setpriority(PRIO_PROCESS, gettid(), kNiceValue);
}

void EmulatorThread::Start(const char* name, std::optional<int> core, Step step) {
  thread_ = std::jthread([this, name, core, step = std::move(step)](const std::stop_token& token) {
    PrioritizeThread(name);
    if (core) SetThreadCores({&*core, 1});
    while (!token.stop_requested()) {
      std::unique_lock lock = PauseSteps();
      const TimePoint start = ReadClock();
      const TimePoint wake_time = start + step();
      lock.unlock();
      if (ReadClock() < wake_time) SleepUntil(wake_time);
    }
  });
}

std::unique_lock<std::mutex> EmulatorThread::PauseSteps() {
  const std::lock_guard turn(turn_mutex_);
  return std::unique_lock(mutex_);
}

}  // namespace localemix
