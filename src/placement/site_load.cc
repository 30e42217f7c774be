#include "placement/site_load.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <numeric>

#include "peer/relay_selection.h"
#include "placement/bisection.h"

namespace localemix {
namespace {

// The load of a standby, as a share of that of an attachment which carries voice.
constexpr float kStandbyWeight = 0.25F;
// Its own, and its share of the standbys and second uplinks that follow it to a site.
constexpr float kMinAttachmentsPerListener = 1.5F;
// A site grows only to this share of what it can mix, so that noise in the estimate moves nobody.
constexpr float kMaxGrowthShare = 0.97F;
// The room for a cheer shrinks to nothing while the share of the listeners that the cluster could
// mix during one falls between these values.
constexpr double kFullCheerShare = 0.9;
constexpr double kMinCheerShare = 0.3;

// The frames between two sites are proportional to the source's uplinks and the target's listeners.
void UpdateRelayShares(std::span<const SiteLoad> site_loads, PlacementProblem& problem) {
  std::vector<LiveSite>& sites = problem.cluster.sites;
  float total_traffic = 1;
  for (size_t source = 0; source < sites.size(); ++source) {
    BoundedVector<SiteId, kMaxSites> others;
    for (const LiveSite& site : sites) {
      if (site.id != sites[source].id) others.push_back(site.id);
    }
    const SitePenalties penalties = problem.map.GetPlacement().GetPenalties(sites[source].id);
    for (const SiteId target : others) {
      const float traffic = site_loads[source].CountAttachments() *
                            site_loads[problem.cluster.GetSiteIndex(target)].GetListenerCount();
      const RelayChoice relay = SelectRelaySite(problem.site_matrix[ToInteger(sites[source].id)],
                                                problem.site_matrix, others, target, {}, penalties);
      total_traffic += traffic;
      if (relay.is_faster) sites[problem.cluster.GetSiteIndex(*relay.site)].relay_share += traffic;
    }
  }
  for (LiveSite& site : sites) site.relay_share /= total_traffic;
}

// A site's room is estimated for listeners like its own, but those that overfull sites shed may
// cost far more. It would then shed them again.
void LimitRoomForExcess(std::span<const SiteLoad> site_loads, size_t region_count,
                        WorkerPool& workers, std::span<LiveSite> sites) {
  std::vector<float> excess_counts(region_count);
  for (size_t site = 0; site < sites.size(); ++site)
    site_loads[site].AddExcessTo(sites[site].listener_capacity, excess_counts);
  const float excess_count = std::reduce(excess_counts.begin(), excess_counts.end());
  if (excess_count < 1) return;
  workers.RunTasks(sites.size(), [&](size_t site, size_t) {
    const float listener_count = site_loads[site].GetListenerCount();
    float& capacity = sites[site].listener_capacity;
    if (capacity <= listener_count) return;
    const float share = site_loads[site].FindFittingShare(excess_counts);
    if (share < 1) capacity = std::min(capacity, listener_count + share * excess_count);
  });
}

}  // namespace

void SiteLoad::AddAverageListeners(std::span<const Region> regions, float listener_count) {
  size_t population = 0;
  for (const Region& region : regions) population += region.population;
  const float share = listener_count / static_cast<float>(std::max<size_t>(population, 1));
  for (size_t region = 0; region < regions.size(); ++region)
    AddListeners(region, share * static_cast<float>(regions[region].population));
}

float SiteLoad::GetRelayLoad(Headroom headroom) const {
  float load = 0;
  for (const RegionLoad& region : region_loads_)
    load += region.GetTerm(&RegionLoad::Terms::relay_load, headroom);
  return site_.relay_share * load / static_cast<float>(site_.mixers.size());
}

// A site between continents gets many second uplinks, however few listeners it mixes.
LoadCurve SiteLoad::GetCurve(size_t region, float listener_count, Headroom headroom) const {
  const float ratio = listener_count > 0 ? attachment_counts_[region] / listener_count : 0;
  return region_loads_[region].GetCurve(headroom, std::max(ratio, kMinAttachmentsPerListener));
}

RegionDemand SiteLoad::GetDemand(size_t region, float scale, Headroom headroom) const {
  const float listener_count = scale * listener_counts_[region];
  return {listener_count, GetCurve(region, listener_count, headroom)};
}

bool SiteLoad::HasRoom(float scale, Headroom headroom, float fill) const {
  const auto mixer_count = static_cast<float>(site_.mixers.size());
  const float mixer_load = fill * site_.capacity / mixer_count - GetRelayLoad(headroom);
  if (mixer_load <= 0) return false;
  float load = 0;
  for (size_t region = 0; region < region_loads_.size(); ++region) {
    const auto [listener_count, curve] = GetDemand(region, scale, headroom);
    if (const float whole_load = curve.GetLoad(listener_count); whole_load <= mixer_load) {
      load += whole_load;
      continue;
    }
    const float shard_count =
        std::min(std::ceil(listener_count / curve.GetListenerCount(mixer_load)), mixer_count);
    load += shard_count * curve.GetLoad(listener_count / shard_count);
  }
  return load <= mixer_count * mixer_load;
}

float SiteLoad::FindListenerCapacity(Headroom headroom) const {
  const float max_count = 2 * site_.capacity;
  if (total_count_ == 0) return max_count;
  const float count = FindLargestValue(max_count, [&](float listener_count) {
    return HasRoom(listener_count / total_count_, headroom, 1);
  });
  return std::max(1.0F, std::clamp(total_count_, kMaxGrowthShare * count, count));
}

void SiteLoad::AddExcessTo(float listener_capacity, std::span<float> excess_counts) const {
  if (total_count_ <= listener_capacity) return;
  for (size_t region = 0; region < excess_counts.size(); ++region)
    excess_counts[region] += listener_counts_[region] * (1 - listener_capacity / total_count_);
}

float SiteLoad::FindFittingShare(std::span<const float> added_counts) const {
  return FindLargestValue(1, [&](float share) {
    SiteLoad load = *this;
    for (size_t region = 0; region < added_counts.size(); ++region)
      load.AddListeners(region, share * added_counts[region]);
    return load.HasRoom(1, {}, kMaxGrowthShare);
  });
}

Headroom SiteLoad::FindMaxHeadroom() const {
  const float cheer_level =
      FindLargestValue(1, [&](float level) { return HasRoom(1, {level}, kMaxFill); });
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
    demands[region] = GetDemand(region, 1, headroom);
  return demands;
}

std::vector<SiteLoad> MakeSiteLoads(const PlacementProblem& problem,
                                    std::span<const Region> regions,
                                    std::span<const RegionLoad> region_loads, WorkerPool& workers) {
  const std::vector<LiveSite>& sites = problem.cluster.sites;
  std::vector<SiteLoad> site_loads;
  site_loads.reserve(sites.size());
  for (const LiveSite& site : sites) site_loads.emplace_back(site, region_loads);
  workers.RunTasks(regions.size(), [&](size_t region, size_t) {
    std::array<float, std::numeric_limits<SiteMask>::digits> uplink_counts{};  // By SiteId.
    regions[region].VisitListeners([&](size_t, const ProblemListener& listener) {
      ForEachSiteIndex(listener.second_uplink_sites | ToSiteMask(sites[listener.current_site].id),
                       [&](int index) { ++uplink_counts[index]; });
    });
    const float standby_weight = kStandbyWeight * static_cast<float>(regions[region].population) /
                                 static_cast<float>(problem.listeners.size() + 1);
    for (size_t site = 0; site < sites.size(); ++site) {
      site_loads[site].AddAttachments(
          region, uplink_counts[ToInteger(sites[site].id)] +
                      standby_weight * static_cast<float>(sites[site].standby_count));
    }
  });
  return site_loads;
}

void UpdateListenerCapacities(std::span<const Region> regions,
                              std::span<const RegionLoad> region_loads,
                              std::vector<SiteLoad> site_loads, WorkerPool& workers,
                              PlacementProblem& problem) {
  LiveCluster& cluster = problem.cluster;
  for (size_t region = 0; region < regions.size(); ++region) {
    regions[region].VisitListeners([&](size_t, const ProblemListener& listener) {
      site_loads[listener.current_site].AddListeners(region, 1);
    });
  }
  if (UsesRouting(problem.map.GetPolicy())) UpdateRelayShares(site_loads, problem);
  // Of average listeners. With each site's own, moving a crowd would change the cheer level, which
  // would move the crowd back.
  std::vector<double> cheer_capacities(site_loads.size());
  workers.RunTasks(site_loads.size(), [&](size_t site, size_t) {
    SiteLoad average_load(cluster.sites[site], region_loads);
    average_load.AddAverageListeners(regions, 1);
    cheer_capacities[site] = average_load.FindListenerCapacity({.cheer_level = 1});
    site_loads[site].AddAverageListeners(regions, 1);  // The estimate for an empty site.
    cluster.sites[site].listener_capacity = site_loads[site].FindListenerCapacity({});
    cluster.sites[site].cheer_listener_capacity =
        site_loads[site].FindListenerCapacity({.cheer_level = 1});
  });
  LimitRoomForExcess(site_loads, regions.size(), workers, cluster.sites);
  const double cheer_share = std::reduce(cheer_capacities.begin(), cheer_capacities.end()) /
                             static_cast<double>(problem.listeners.size() + 1);
  cluster.cheer_level =
      std::clamp((cheer_share - kMinCheerShare) / (kFullCheerShare - kMinCheerShare), 0.0, 1.0);
}

ListenerLoads EstimateListenerLoads(std::span<const Region> regions,
                                    std::span<const SiteLoad> site_loads) {
  constexpr Headroom kCheer{.cheer_level = 1};
  constexpr float kMinCheerLoad = 500;  // What a cheer adds to the mixer of a crowd.
  struct MixerPart {
    SiteIndex site = 0;
    float listener_count = 0;
    float load = 0;
    float crowd_listener_count = 0;
  };
  absl::flat_hash_map<NodeId, MixerPart> totals;
  for (size_t region = 0; region < regions.size(); ++region) {
    absl::flat_hash_map<NodeId, MixerPart> parts;
    std::array<float, kMaxSites> site_counts{};
    regions[region].VisitListeners([&](size_t, const ProblemListener& listener) {
      MixerPart& part = parts[listener.mixer];
      part.site = listener.current_site;
      ++part.listener_count;
      ++site_counts[part.site];
    });
    for (const auto& [id, part] : parts) {
      const auto get_load = [&, &mixer_part = part](Headroom headroom) {
        return site_loads[mixer_part.site]
            .GetCurve(region, site_counts[mixer_part.site], headroom)
            .GetLoad(mixer_part.listener_count);
      };
      MixerPart& total = totals[id];
      total.site = part.site;
      total.listener_count += part.listener_count;
      total.load += get_load(kCheer);
      if (get_load(kCheer) > get_load({}) + kMinCheerLoad)
        total.crowd_listener_count += part.listener_count;
    }
  }
  ListenerLoads loads;
  for (const auto& [id, total] : totals) {
    loads[id] = {(total.load + site_loads[total.site].GetRelayLoad(kCheer)) / total.listener_count,
                 total.crowd_listener_count};
  }
  return loads;
}

}  // namespace localemix
