#pragma once

#include <algorithm>

#include "loadtest/core_pinner.h"
#include "loadtest/core_reservation.h"

namespace localemix {

// Restricts the calling thread and its new processes to at most `count` cores, and keeps those from
// halting. A halted virtual core wakes up late, and the checker excuses loss during a stall of any
// core that the load test may use. Only for tests with the label "serial".
class SpinningCores {
 public:
  explicit SpinningCores(size_t count)
      : cores_(original_.GetAllCores().last(std::min(count, original_.GetAllCores().size()))),
        pinner_(cores_) {
    SetThreadCores(cores_);
  }

 private:
  CoreReservation original_{0};  // Restores the thread's cores.
  std::span<const int> cores_;
  CorePinner pinner_;
};

}  // namespace localemix
