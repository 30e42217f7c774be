#pragma once

#include <cstdint>

#include "base/time.h"

namespace localemix {

// Tells a lost packet from an overtaken one. Jitter reorders packets, so a gap alone is no loss.
// Follows one missing packet at a time.
class GapTracker {
 public:
  // `distance` is `packet_number` minus the highest one before it.
  void AddPacket(TimePoint arrival, uint64_t packet_number, int64_t distance) {
    if (packet_number == missing_number_) gap_time_ = kDistantFuture;
    if (distance <= 1 || gap_time_ != kDistantFuture) return;
    missing_number_ = packet_number - 1;
    gap_time_ = arrival;
  }

  // Returns true once for a packet that has been missing since before `time`.
  bool TakeLossBefore(TimePoint time) {
    if (gap_time_ >= time) return false;
    gap_time_ = kDistantFuture;
    return true;
  }

 private:
  uint64_t missing_number_ = 0;
  TimePoint gap_time_ = kDistantFuture;
};

}  // namespace localemix
