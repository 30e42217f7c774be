#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace localemix {

// Measures the share of the time in which a core's work is overdue by more than the buffers'
// margins cover, whether its host has stalled or its polls are long. Not thread-safe.
class LatenessMonitor {
 public:
  void StartPoll(TimePoint now) {
    late_time_ += std::max(now - std::exchange(due_time_, kDistantFuture) - kMargin, 0us);
  }
  // `due_time` is when the next poll should start.
  void FinishPoll(TimePoint due_time) { due_time_ = due_time; }

  // Covers the time since the previous call.
  double TakeLateShare(TimePoint now) {
    const Duration elapsed = std::max(now - std::exchange(sample_time_, now), 1us);
    return std::min<double>(ToSeconds(std::exchange(late_time_, 0us)) / ToSeconds(elapsed), 1);
  }

 private:
  static constexpr Duration kMargin = 10ms;

  TimePoint due_time_ = kDistantFuture;
  TimePoint sample_time_ = kDistantPast;
  Duration late_time_{};
};

}  // namespace localemix
