#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "base/time.h"

namespace localemix {

// Bounds the reading in one step, so that sending goes on under overload.
inline constexpr size_t kMaxBatchesPerStep = 64;

// Names the calling thread, and makes its timers precise and independent of the servers' load.
void PrioritizeThread(const char* name);

// Calls a function periodically. Only its timer wakes it, so that no sender pays for a wake-up.
class EmulatorThread {
 public:
  // Returns the time from its start until the next call.
  using Step = std::function<Duration()>;

  // `core`, if present, is reserved for this thread.
  void Start(const char* name, std::optional<int> core, Step step);
  // No step runs while the result is held.
  [[nodiscard]] std::unique_lock<std::mutex> PauseSteps();

 private:
  std::mutex mutex_;
  std::mutex turn_mutex_;  // Held while waiting for `mutex_`, so that steps cannot starve a caller.
  std::jthread thread_;
};

}  // namespace localemix
