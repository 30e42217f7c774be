#pragma once

#include <algorithm>

#include "mixing/slot_budget.h"
#include "mixing/timeline.h"

namespace localemix {

// Predicts a bound on how long after the start of a core's poll its mixes leave. One stall raises
// the bound only slightly, and a few long polls in a row raise it fully.
class SendDelay {
 public:
  void AddSample(TimePoint now, Duration delay) {
    const Duration bound = GetBound(now);
    bound_ = std::min(std::clamp(2 * delay, bound, 2 * bound + kSlotDuration), kMaxBound);
    sample_time_ = now;
  }

  Duration GetBound(TimePoint now) const {
    const Duration age = std::min(now - sample_time_, kDecayTime);
    return bound_ * (kDecayTime - age).count() / kDecayTime.count();
  }

 private:
  static constexpr Duration kDecayTime = 400ms;
  // No mix with a stale position leaves later. See ReadProgress::GetMixDeadline.
  static constexpr Duration kMaxBound = kFrameDuration + kMaxLosslessStall;

  Duration bound_{};
  TimePoint sample_time_ = kDistantPast;
};

}  // namespace localemix
