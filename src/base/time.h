#pragma once

#include <chrono>
#include <cstdint>

namespace localemix {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

using Duration = std::chrono::microseconds;

// A monotonic clock that counts suspension. Each process has its own origin and rate, so values
// from two processes are comparable only through a ClockSync.
struct NodeClock {
  using duration = Duration;
  using rep = Duration::rep;
  using period = Duration::period;
  using time_point = std::chrono::time_point<NodeClock, Duration>;
};
using TimePoint = NodeClock::time_point;

// Wall-clock time. Used only for the validity of tokens and keys.
using UnixTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

// Sentinels that leave room for adding or subtracting any real duration.
inline constexpr TimePoint kDistantPast{Duration{-(int64_t{1} << 60)}};
inline constexpr TimePoint kDistantFuture{Duration{int64_t{1} << 60}};

constexpr float ToSeconds(Duration duration) {
  return static_cast<float>(duration.count()) * 1e-6F;
}
constexpr double ToMilliseconds(Duration duration) {
  return static_cast<double>(duration.count()) / 1000;
}
constexpr Duration FromMilliseconds(double milliseconds) {
  return Duration{static_cast<int64_t>(milliseconds * 1000)};
}

}  // namespace localemix
