#include "benchmarks/placement/pair_statistics.h"

#include <algorithm>
#include <array>

namespace localemix {
namespace {

constexpr uint32_t kMinOwnFrameCount = 100;

struct MissCounts {
  int pair_count = 0;
  int miss_count = 0;
  std::array<int, kMaxSites> site_miss_counts{};

  void AddPair(const PairTally& pair) {
    if (pair.frame_count == 0) return;
    ++pair_count;
    if (pair.late_count > pair.frame_count / 100) ++miss_count;
    for (size_t site = 0; site < kMaxSites; ++site)
      site_miss_counts[site] += pair.late_sites >> site & 1;
  }
};

}  // namespace

MissRates ComputeMissRates(const std::vector<ListenerTallies>& listeners, Duration max_best_route) {
  MissRates sums;
  double listener_count = 0;
  double feasible_listener_count = 0;
  for (const ListenerTallies& pairs : listeners) {
    MissCounts counts;
    PairTally pool;
    double feasible_count = 0;
    for (const auto& [speaker, pair] : pairs) {
      if (pair.best_route > max_best_route) continue;
      ++feasible_count;
      if (pair.frame_count >= kMinOwnFrameCount) {
        counts.AddPair(pair);
        continue;
      }
      pool.frame_count += pair.frame_count;
      pool.late_count += pair.late_count;
      pool.late_sites |= pair.late_sites;
    }
    counts.AddPair(pool);
    if (!pairs.empty()) ++listener_count;
    if (counts.pair_count == 0) continue;
    ++feasible_listener_count;
    sums.feasible_percent += 100 * feasible_count / static_cast<double>(pairs.size());
    sums.miss_percent += 100.0 * counts.miss_count / counts.pair_count;
    sums.limit_percent +=
        100.0 * *std::min_element(counts.site_miss_counts.begin(), counts.site_miss_counts.end()) /
        counts.pair_count;
  }
  return {sums.feasible_percent / listener_count, sums.miss_percent / feasible_listener_count,
          sums.limit_percent / feasible_listener_count};
}

double ComputeExcessP99Ms(const std::vector<ListenerTallies>& listeners) {
  std::vector<std::pair<Duration, double>> samples;
  double tail_weight = 0;
  for (const ListenerTallies& pairs : listeners) {
    if (!pairs.empty()) tail_weight += 0.01;
    for (const auto& [speaker, pair] : pairs) {
      for (const auto& [excess, frame_count] : pair.excesses)
        samples.emplace_back(excess,
                             frame_count / static_cast<double>(pair.frame_count * pairs.size()));
    }
  }
  std::sort(samples.rbegin(), samples.rend());
  for (const auto& [excess, weight] : samples) {
    tail_weight -= weight;
    if (tail_weight < 0) return ToMilliseconds(excess);
  }
  return 0;
}

}  // namespace localemix
