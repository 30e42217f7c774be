#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"

namespace localemix {

// The failover gaps that clients have reported.
struct FailoverGapHistogram {
  // 600 ms is the goal for the 99th percentile, and 2 s the promised maximum.
  static constexpr std::array<Duration, 5> kBounds = {200ms, 400ms, 600ms, 1s, 2s};

  std::array<uint64_t, kBounds.size() + 1> counts{};  // The last is beyond every bound.
  Duration sum{};

  void AddGap(Duration gap) {
    ++counts[std::ranges::lower_bound(kBounds, gap) - kBounds.begin()];
    sum += std::clamp<Duration>(gap, 0s, 1min);  // A client may report any value.
  }
};

}  // namespace localemix
