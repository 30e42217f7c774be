#pragma once

#include "mixing/timeline.h"

namespace localemix {

// What the engine may spend at one level of load.
struct LoadLimits {
  int max_complexity = 10;
  int min_mix_length = kSlotsPerFrame / 4;  // In slots.
  float range_share = 1;  // Speakers beyond this share of the hearing range may be refused.
};

// Sheds work one step at a time while the mixer is too busy, and restores it afterwards.
class OverloadLadder {
 public:
  void SetUtilization(TimePoint now, double utilization);
  // `lag` is how long the oldest due slot has waited. While it grows, steps follow each other fast.
  void SetLag(TimePoint now, Duration lag);
  const LoadLimits& GetLimits() const;
  // This makes listeners move, so it follows a smoothed utilization.
  bool IsOverloaded() const { return is_overloaded_; }

 private:
  size_t level_ = 0;
  double mean_utilization_ = 0;
  TimePoint update_time_ = kDistantPast;
  bool is_overloaded_ = false;
  TimePoint busy_since_ = kDistantFuture;
  TimePoint idle_since_ = kDistantFuture;
  Duration reference_lag_{};
  TimePoint reference_time_ = kDistantFuture;  // Of `reference_lag_`, while the engine is behind.
};

}  // namespace localemix
