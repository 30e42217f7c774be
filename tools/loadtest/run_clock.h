#pragma once

#include <atomic>

#include "net/clock.h"

namespace localemix {

// The time since the first load host started. The other hosts adjust theirs to it. Thread-safe.
class RunClock {
 public:
  Duration ReadTime() const { return FromHostTime(ReadClock()); }
  Duration FromHostTime(TimePoint time) const { return time - origin_.load(); }
  void SleepUntil(Duration time) const { localemix::SleepUntil(origin_.load() + time); }

  // Call from one thread.
  void AdvanceBy(Duration step) { origin_ = origin_.load() - step; }

 private:
  std::atomic<TimePoint> origin_ = ReadClock();
};

}  // namespace localemix
