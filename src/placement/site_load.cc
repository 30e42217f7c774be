#include "placement/site_load.h"

#include <cmath>

namespace localemix {
namespace {

// Returns the largest value up to `max_value` that satisfies the monotonic `predicate`, or else 0.
template <typename Predicate>
float FindLargestValue(float max_value, const Predicate& predicate) {
  constexpr int kBisectionCount = 12;
  if (predicate(max_value)) return max_value;
  float value = 0;
  for (int index = 1; index <= kBisectionCount; ++index) {
    const float candidate = value + std::ldexp(max_value, -index);
    if (predicate(candidate)) value = candidate;
  }
  return value;
}

}  // namespace

// A site between continents gets many second uplinks, however few listeners it mixes.
float SiteLoad::GetAttachmentsPerListener(float scale) const {
  constexpr float kMinAttachmentsPerListener = 2;  // Its own, and as many standbys.
  return std::max(kMinAttachmentsPerListener, static_cast<float>(site_.attachment_count) /
                                                  std::max(1.0F, scale * total_count_));
}

bool SiteLoad::HasRoom(float scale, Headroom headroom, float fill) const {
  const auto mixer_count = static_cast<float>(site_.mixers.size());
  const float mixer_load = fill * site_.capacity / mixer_count;
  const float attachment_ratio = GetAttachmentsPerListener(scale);
  float load = 0;
  for (size_t region = 0; region < region_loads_.size(); ++region) {
    const float listener_count = scale * listener_counts_[region];
    const LoadCurve curve = region_loads_[region].GetCurve(headroom, attachment_ratio);
    const float shard_count = std::clamp(
        std::ceil(listener_count / curve.GetListenerCount(mixer_load)), 1.0F, mixer_count);
    load += shard_count * curve.GetLoad(listener_count / shard_count);
  }
  return load <= fill * site_.capacity;
}

float SiteLoad::FindListenerCapacity(Headroom headroom) const {
  if (total_count_ == 0) return site_.capacity;
  return std::max(1.0F, FindLargestValue(site_.capacity, [&](float listener_count) {
                    return HasRoom(listener_count / total_count_, headroom, 1);
                  }));
}

Headroom SiteLoad::FindMaxHeadroom() const {
  const float cheer_level =
      FindLargestValue(1, [&](float level) { return HasRoom(1, {level}, 1); });
  return {cheer_level, FindLargestValue(1, [&](float level) {
            return HasRoom(1, {cheer_level, level}, 1);
          })};
}

float SiteLoad::FindEvenFill(Headroom headroom) const {
  const auto is_too_low = [&](float fill) { return !HasRoom(1, headroom, fill); };
  float max_fill = 1;
  while (is_too_low(max_fill)) max_fill *= 2;
  return FindLargestValue(max_fill, is_too_low);
}

std::vector<RegionDemand> SiteLoad::GetDemands(Headroom headroom) const {
  std::vector<RegionDemand> demands(region_loads_.size());
  for (size_t region = 0; region < demands.size(); ++region)
    demands[region] = {listener_counts_[region],
                       region_loads_[region].GetCurve(headroom, GetAttachmentsPerListener(1))};
  return demands;
}

std::vector<SiteLoad> MakeSiteLoads(const LiveCluster& cluster,
                                    std::span<const RegionLoad> region_loads) {
  std::vector<SiteLoad> site_loads;
  site_loads.reserve(cluster.sites.size());
  for (const LiveSite& site : cluster.sites) site_loads.emplace_back(site, region_loads);
  return site_loads;
}

void UpdateListenerCapacities(std::span<const Region> regions,
                              std::span<const RegionLoad> region_loads, WorkerPool& workers,
                              LiveCluster& cluster) {
  std::vector<SiteLoad> site_loads = MakeSiteLoads(cluster, region_loads);
  for (size_t region = 0; region < regions.size(); ++region) {
    regions[region].VisitListeners([&](size_t, const ProblemListener& listener) {
      site_loads[listener.current_site].AddListeners(region, 1);
    });
  }
  workers.RunTasks(site_loads.size(), [&](size_t site, size_t) {
    cluster.sites[site].listener_capacity = site_loads[site].FindListenerCapacity({});
    cluster.sites[site].cheer_listener_capacity =
        site_loads[site].FindListenerCapacity({.cheer_level = 1});
  });
}

}  // namespace localemix
