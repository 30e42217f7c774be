#pragma once

#include <ctime>
#include <functional>

#include "base/time.h"

namespace localemix {

// CLOCK_BOOTTIME: monotonic, counts suspension, and is shared by all processes of a host.
TimePoint ReadClock();
UnixTime ReadWallClock();
// The wall-clock time at TimePoint{}. It changes only when the wall clock is stepped.
UnixTime ReadClockOrigin();

// Returns once ReadClock() has reached `time`, whatever signals arrive meanwhile.
void SleepUntil(TimePoint time);
// Polls `condition` every 20 ms. Returns false if it is still false after `timeout`.
bool WaitUntil(const std::function<bool()>& condition, Duration timeout);

// `duration` is not negative.
timespec ToTimespec(Duration duration);
Duration FromTimespec(const timespec& time);

}  // namespace localemix
