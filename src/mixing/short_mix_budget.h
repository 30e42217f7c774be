#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "jitter/jitter_config.h"

namespace localemix {

// Bounds the listeners of one core whose mixes are shorter than their best routes call for. A
// slowdown makes many pairs marginal at once, and short mixes for all would double the packets.
// Not thread-safe.
class ShortMixBudget {
 public:
  // One grant lasts for JitterConfig::pair_timeout, and may be renewed after this time.
  static constexpr Duration kRenewalInterval = kJitterConfig.pair_timeout / 2;

  // Call in each slot, with the listeners who hear a voice.
  void AddTime(TimePoint now, size_t mixing_count) {
    const double added = ToSeconds(now - std::exchange(time_, now)) / ToSeconds(kRenewalInterval);
    size_ = kMinSize + kShare * static_cast<double>(mixing_count);
    used_ = std::max(used_ - added * size_, 0.0);
  }
  bool AcquireGrant() {
    if (used_ + 1 > size_) return false;
    ++used_;
    return true;
  }

 private:
  // The grants that may start at once, and again in each kRenewalInterval.
  static constexpr double kMinSize = 4;
  static constexpr double kShare = 0.15;

  TimePoint time_ = kDistantPast;
  double size_ = kMinSize;
  double used_ = 0;
};

}  // namespace localemix
