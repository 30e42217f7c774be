#include "placement/standby_planning.h"

#include <numeric>

#include "placement/parallel_loop.h"

namespace localemix {
namespace {

// A plan is dropped only when the nearest sites have this much more room than they need.
constexpr float kDropRoomRatio = 1.15F;
// A plan is replaced only when a site's share changes by more than this many hash values, because
// each change makes clients attach to other standbys.
constexpr int kMaxHashDrift = 6;

using SiteCounts = std::vector<int>;

// Keeps as much of `demands` as `rooms` allows, and sends the rest to the next nearest sites.
SiteCounts LimitFlows(const PlacementProblem& problem, size_t lost_site, const SiteCounts& demands,
                      const SiteCounts& rooms) {
  SiteCounts flows(demands.size());
  std::vector<std::pair<CompactDelay, size_t>> survivors;
  int overflow = 0;
  for (size_t site = 0; site < flows.size(); ++site) {
    if (site == lost_site) continue;
    flows[site] = std::min(demands[site], rooms[site]);
    overflow += demands[site] - flows[site];
    survivors.emplace_back(problem.GetLinkDelay(lost_site, site), site);
  }
  std::sort(survivors.begin(), survivors.end());
  for (const auto& [delay, site] : survivors) {
    const int added = std::min(overflow, rooms[site] - flows[site]);
    flows[site] += added;
    overflow -= added;
  }
  // Without enough room anywhere, the survivors share the overload.
  for (const auto& [delay, site] : survivors) {
    flows[site] +=
        (overflow + static_cast<int>(survivors.size()) - 1) / static_cast<int>(survivors.size());
  }
  return flows;
}

StandbyPlan MakePlan(const LiveCluster& cluster, size_t lost_site, const SiteCounts& flows) {
  StandbyPlan plan{cluster.sites[lost_site].id};
  const int64_t total = std::accumulate(flows.begin(), flows.end(), int64_t{0});
  int64_t sum = 0;
  int64_t next_hash = 0;
  for (size_t site = 0; site < flows.size(); ++site) {
    sum += flows[site];
    const int64_t end_hash = (sum * kListenerHashCount + total / 2) / total;
    if (end_hash > next_hash)
      plan.ranges.push_back({cluster.sites[site].id, static_cast<uint8_t>(end_hash - 1)});
    next_hash = end_hash;
  }
  return plan;
}

// Adds `sign` for each hash value that `plan` gives to a site.
void CountHashes(const StandbyPlan& plan, int sign, std::map<SiteId, int>& counts) {
  int previous_hash = -1;
  for (const StandbyRange& range : plan.ranges) {
    counts[range.site] += sign * (range.last_hash - std::exchange(previous_hash, range.last_hash));
  }
}

bool IsPlanAdequate(const LiveCluster& cluster, const StandbyPlan& plan,
                    const StandbyPlan& ideal_plan) {
  std::map<SiteId, int> drifts;
  CountHashes(plan, 1, drifts);
  CountHashes(ideal_plan, -1, drifts);
  return std::all_of(drifts.begin(), drifts.end(), [&](const auto& drift) {
    return cluster.GetSiteIndex(drift.first) != kNoSite && std::abs(drift.second) <= kMaxHashDrift;
  });
}

bool HasRoom(const SiteCounts& demands, const SiteCounts& rooms, float ratio) {
  return std::equal(demands.begin(), demands.end(), rooms.begin(), [&](int demand, int room) {
    return static_cast<float>(demand) * ratio <= static_cast<float>(room);
  });
}

}  // namespace

StandbyReserve PlanStandbys(const PlacementProblem& problem,
                            std::span<const SiteIndex> listener_sites, WorkerPool& workers) {
  const size_t site_count = problem.GetSiteCount();
  StandbyReserve reserve{.inherited_counts = SiteCounts(site_count)};
  if (site_count < 2) return reserve;

  std::vector<SiteIndex> standby_sites(listener_sites.size());
  ForEachIndex(workers, listener_sites.size(), [&](size_t index) {
    standby_sites[index] = problem.FindNearestSite(index, listener_sites[index]);
  });
  std::vector<SiteCounts> demands(site_count, SiteCounts(site_count));
  SiteCounts rooms = problem.cluster.GetSiteLimits(listener_sites.size());
  for (size_t index = 0; index < listener_sites.size(); ++index) {
    ++demands[listener_sites[index]][standby_sites[index]];
    rooms[listener_sites[index]] = std::max(0, rooms[listener_sites[index]] - 1);
  }

  for (size_t lost_site = 0; lost_site < site_count; ++lost_site) {
    const SiteCounts flows = LimitFlows(problem, lost_site, demands[lost_site], rooms);
    for (size_t site = 0; site < site_count; ++site) {
      reserve.inherited_counts[site] = std::max(reserve.inherited_counts[site], flows[site]);
    }
    const StandbyPlan* mapped_plan = problem.map.GetPlacement().GetStandbyPlans().FindRecord(
        problem.cluster.sites[lost_site].id);
    if (HasRoom(demands[lost_site], rooms, mapped_plan != nullptr ? kDropRoomRatio : 1)) continue;
    const StandbyPlan plan = MakePlan(problem.cluster, lost_site, flows);
    const bool keeps_plan =
        mapped_plan != nullptr && IsPlanAdequate(problem.cluster, *mapped_plan, plan);
    reserve.plans.push_back(keeps_plan ? *mapped_plan : plan);
  }
  return reserve;
}

}  // namespace localemix
