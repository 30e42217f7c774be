#pragma once

#include "mixing/timeline.h"

namespace localemix {

// What the engine may spend at one level of load.
struct LoadLimits {
  int max_complexity = 10;
  int min_mix_length = kSlotsPerFrame / 4;  // In slots.
  float range_share = 1;  // Speakers beyond this share of the hearing range may be refused.
  bool is_overloaded = false;
};

// Sheds work one step at a time while the mixer is too busy, and restores it afterwards.
class OverloadLadder {
 public:
  void SetUtilization(TimePoint now, double utilization);
  const LoadLimits& GetLimits() const;

 private:
  size_t level_ = 0;
  TimePoint busy_since_ = kDistantFuture;
  TimePoint idle_since_ = kDistantFuture;
};

}  // namespace localemix
