#pragma once

#include "base/time.h"

namespace localemix {

// The time since the latest multiple of `period`. `time` may be negative.
constexpr Duration GetPhase(Duration time, Duration period) {
  return (time % period + period) % period;
}

// Something that holds its input for the first `length` of each `period`.
struct PeriodicHold {
  Duration length{};
  Duration period{};  // At least `length`.
  Duration origin{};  // The start of any one period.

  constexpr Duration GetReleaseTime(Duration time) const {
    if (length == 0s) return time;
    const Duration phase = GetPhase(time - origin, period);
    return phase < length ? time - phase + length : time;
  }
};

}  // namespace localemix
