#pragma once

#include <algorithm>

#include "base/time.h"

namespace localemix {

// Admits one event per `interval` on average, and up to `burst_count` at once.
class RateLimiter {
 public:
  RateLimiter(Duration interval, int burst_count)
      : interval_(interval), burst_(interval * burst_count) {}

  void SetBurstCount(int burst_count) { burst_ = interval_ * burst_count; }

  // From then on, AdmitEvent succeeds.
  TimePoint GetAdmissionTime() const { return refill_time_ + interval_ - burst_; }

  [[nodiscard]] bool AdmitEvent(TimePoint now) {
    const TimePoint refill_time = std::max(refill_time_, now) + interval_;
    if (refill_time > now + burst_) return false;
    refill_time_ = refill_time;
    return true;
  }

 private:
  Duration interval_;
  Duration burst_;
  TimePoint refill_time_ = kDistantPast;  // When a full burst is available again.
};

}  // namespace localemix
