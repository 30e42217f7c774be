#include "net/deadline_send.h"

#include <algorithm>

#include "net/clock.h"
#include "net/restartable_send.h"

// A restartable sequence cannot call clock_gettime, so the deadline is converted to ticks of the
// processor's counter. Each approximation makes it earlier. See journal/pause-race.md.

namespace localemix {
namespace {

constexpr int kCalibrationCount = 5;
constexpr Duration kCalibrationTime = 10us;
constexpr Duration kMaxWindow = 1h;  // Keeps the tick count from overflowing.

// Returns a lower bound: the readings of the clock, which truncates, enclose those of the counter.
double MeasureTicksPerMicrosecond() {
  double rate = 0;
  for (int count = 0; count < kCalibrationCount; ++count) {
    const TimePoint start = ReadClock();
    const uint64_t start_tick = ReadTickCounter();
    while (ReadClock() < start + kCalibrationTime) continue;
    const auto tick_count = static_cast<int64_t>(ReadTickCounter() - start_tick);
    const int64_t microseconds = (ReadClock() - start) / 1us + 1;
    rate = std::max(rate, static_cast<double>(tick_count) / static_cast<double>(microseconds));
  }
  return rate;
}

}  // namespace

int SendMessagesBefore(int socket, std::span<mmsghdr> messages, TimePoint deadline) {
  static const double ticks_per_microsecond = MeasureTicksPerMicrosecond();
  const uint64_t start_tick = ReadTickCounter();
  const int64_t microseconds = std::min(deadline - ReadClock(), kMaxWindow) / 1us - 1;
  if (microseconds <= 0) return 0;
  const auto tick_count =
      static_cast<uint64_t>(ticks_per_microsecond * static_cast<double>(microseconds));
  return SendMessagesInWindow(socket, messages.data(), messages.size(), {start_tick, tick_count});
}

}  // namespace localemix
