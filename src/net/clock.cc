#include "net/clock.h"

#include <cerrno>

namespace localemix {
namespace {

Duration ReadSystemClock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return FromTimespec(time);
}

}  // namespace

TimePoint ReadClock() { return TimePoint{ReadSystemClock(CLOCK_BOOTTIME)}; }

UnixTime ReadWallClock() { return UnixTime{ReadSystemClock(CLOCK_REALTIME)}; }

UnixTime ReadClockOrigin() {
  // Repeats a reading that was interrupted between the two clocks.
  for (Duration tolerance = 10us;; tolerance *= 2) {
    const TimePoint start = ReadClock();
    const UnixTime wall_time = ReadWallClock();
    const TimePoint end = ReadClock();
    if (end - start <= tolerance) return wall_time - end.time_since_epoch();
  }
}

void SleepUntil(TimePoint time) {
  const timespec target = ToTimespec(time.time_since_epoch());
  while (clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &target, nullptr) == EINTR) continue;
}

bool WaitUntil(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = ReadClock() + timeout;
  while (!condition()) {
    if (ReadClock() >= deadline) return false;
    SleepUntil(ReadClock() + 20ms);
  }
  return true;
}

timespec ToTimespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = duration % 1s / 1ns};
}

Duration FromTimespec(const timespec& time) {
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec / 1000};
}

}  // namespace localemix
