#pragma once

#include "base/rate_limiter.h"

namespace localemix {

// Detects a host that stalls its server several times a second. The round trips that peers measure
// exclude the wait in that server, so only it can tell that it delays what it passes on.
class StallMonitor {
 public:
  static constexpr Duration kMinStall = 20ms;

  // The server did not run, or did not read, from `start` until `end`. Overlapping calls count
  // once.
  void RecordWait(TimePoint start, TimePoint end) {
    if (end - start <= kMinStall || start < stall_end_) return;
    stall_end_ = end;
    if (!stall_limiter_.AdmitEvent(end)) verdict_end_ = end + kVerdictDuration;
  }
  bool HasFrequentStalls(TimePoint now) const { return now < verdict_end_; }

 private:
  // A change of a gateway or relay changes the delay of frames, so it must be rare.
  static constexpr Duration kVerdictDuration = 3s;

  RateLimiter stall_limiter_{500ms, 3};
  TimePoint stall_end_ = kDistantPast;
  TimePoint verdict_end_ = kDistantPast;
};

}  // namespace localemix
