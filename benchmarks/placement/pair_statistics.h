#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace localemix {

// What one listener heard of one speaker.
struct PairTally {
  uint32_t frame_count = 0;
  uint32_t late_count = 0;  // Frames over 150 ms.
  Duration best_route{};    // The longest over time.
  SiteMask late_sites = 0;  // Where the pair misses on its best route, at 40 ms of overhead.
  // Each value of route minus best route, with its frame count.
  std::vector<std::pair<Duration, uint32_t>> excesses;
};
using ListenerTallies = absl::flat_hash_map<uint32_t, PairTally>;  // By speaker.

// All of them are listener-weighted, as in the load test's report.
struct MissRates {
  double feasible_percent = 0;
  double miss_percent = 0;
  double limit_percent = 0;
};

MissRates ComputeMissRates(const std::vector<ListenerTallies>& listeners, Duration max_best_route);
double ComputeExcessP99Ms(const std::vector<ListenerTallies>& listeners);

}  // namespace localemix
