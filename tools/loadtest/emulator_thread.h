#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "loadtest/run_clock.h"
#include "net/udp_socket.h"
#include "testbed/packet_limiter.h"

namespace localemix {

// Bounds the reading in one step, so that sending goes on under overload.
inline constexpr size_t kMaxBatchesPerStep = 64;

// Names the calling thread, and makes its timers precise and independent of the servers' load.
void PrioritizeThread(const char* name);

// Calls `send(datagram, lateness)` for each due datagram of `queue`. The clock is read once for
// each batch of a system call.
template <typename Sender>
void PopDueDatagrams(const RunClock& clock, ArrivalQueue& queue, const Sender& send) {
  for (Duration now; (now = clock.ReadTime()) >= queue.GetNextTime();) {
    for (size_t count = 0; count < kDatagramBatchSize && queue.GetNextTime() <= now; ++count) {
      if (const auto datagram = queue.Pop()) send(*datagram, now - datagram->time);
    }
  }
}

// Calls a function that polls a socket and sends the datagrams that are due, every 0.25 to 0.5 ms.
// Arrivals need not wake it: they carry kernel timestamps, and no link is faster than 0.5 ms.
class EmulatorThread {
 public:
  // Returns the time of the next send.
  using Step = std::function<Duration()>;

  // `core`, if present, is reserved for this thread.
  void Start(const char* name, const RunClock& clock, std::optional<int> core, Step step);
  // No step runs while the result is held.
  [[nodiscard]] std::unique_lock<std::mutex> PauseSteps();

 private:
  std::mutex mutex_;
  std::mutex turn_mutex_;  // Held while waiting for `mutex_`, so that steps cannot starve a caller.
  std::jthread thread_;
};

}  // namespace localemix
