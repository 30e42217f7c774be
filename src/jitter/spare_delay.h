#pragma once

#include <algorithm>

#include "base/time.h"

namespace localemix {

// How much margins and the wait for a mix may add to the base delay of a pair, or of the tightest
// of several pairs.
struct SpareDelay {
  static constexpr Duration kUnlimited = 3600s;

  Duration allowance = kUnlimited;  // Buffers choose their margins within this.
  Duration limit = kUnlimited;      // Any more justifies a splice. At least `allowance`.
  Duration headroom = kUnlimited;   // Any more takes a pair over the budget. At most `limit`.

  void LimitTo(const SpareDelay& other) {
    allowance = std::min(allowance, other.allowance);
    limit = std::min(limit, other.limit);
    headroom = std::min(headroom, other.headroom);
  }
  // Keeps `depth` free below the limit, for a stall that a later buffer cannot take back.
  SpareDelay ReserveStall(Duration depth) const {
    const Duration rest = std::max(limit - depth, Duration{});
    return {std::min(allowance, rest), rest, std::min(headroom, rest)};
  }
  // Returns what remains after `used`. No field becomes negative.
  SpareDelay Subtract(Duration used) const {
    return {std::max(allowance - used, Duration{}), std::max(limit - used, Duration{}),
            std::max(headroom - used, Duration{})};
  }
};

// `base_delay` is as in JitterConfig, and `stall_depth` as in ClientReport.
bool IsMarginalDelay(Duration base_delay, Duration stall_depth = {});
SpareDelay ComputeSpareDelay(Duration base_delay, Duration best_route);

}  // namespace localemix
