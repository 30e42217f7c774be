#include "placement/standby_planning.h"

#include <cmath>
#include <numeric>

#include "placement/transportation.h"

namespace localemix {
namespace {

// Each site's plan is made for about this many of its listeners.
constexpr double kSampleSize = 2048;
// A plan is dropped only when the nearest sites have this much more room than they need.
constexpr double kDropRoomRatio = 1.15;
// A plan is replaced only when a survivor's share of the listeners changes by more than this,
// because each change makes clients attach to other standbys.
constexpr double kMaxShareDrift = 0.025;

using SiteCounts = std::vector<double>;

// The loss of one site.
class SiteLoss {
 public:
  SiteLoss(const PlacementProblem& problem, std::span<const SiteIndex> listener_sites,
           SiteIndex lost_site, double listener_count)
      : problem_(problem), lost_site_(lost_site), listener_count_(listener_count) {
    for (size_t index = 0; index < listener_sites.size(); ++index) {
      if (listener_sites[index] != lost_site) continue;
      Random random(~ToInteger(problem.listeners[index].key.player_id));
      if (random.DrawFraction() * listener_count < kSampleSize) sample_.push_back(index);
    }
  }

  // Returns nothing if the listeners' nearest other sites have enough of `rooms`.
  std::optional<StandbyPlan> ChoosePlan(const SiteCounts& rooms) const {
    const StandbyPlan* mapped_plan =
        problem_.map.GetPlacement().GetStandbyPlans().FindRecord(GetSiteId(lost_site_));
    const double ratio = mapped_plan != nullptr ? kDropRoomRatio : 1;
    if (std::equal(rooms.begin(), rooms.end(), CountFlows(std::nullopt).begin(),
                   [&](double room, double flow) { return ratio * flow <= room; }))
      return std::nullopt;
    const StandbyPlan plan = MakePlan(rooms);
    return mapped_plan != nullptr && HaveSimilarFlows(*mapped_plan, plan) ? *mapped_plan : plan;
  }

  // The listeners that each site inherits.
  SiteCounts CountFlows(const std::optional<StandbyPlan>& plan) const {
    SiteCounts flows(problem_.GetSiteCount());
    for (const size_t index : sample_) {
      const SiteDelays delays = plan ? ApplyPrices(*plan, index) : GetHintedDelays(index);
      const SiteIndex site = problem_.cluster.GetSiteIndex(delays.FindNearestSite());
      if (site != kNoSite) flows[site] += listener_count_ / static_cast<double>(sample_.size());
    }
    return flows;
  }

 private:
  SiteId GetSiteId(size_t site) const { return problem_.cluster.sites[site].id; }

  SiteDelays GetHintedDelays(size_t listener_index) const {
    SiteDelays delays;
    for (size_t site = 0; site < problem_.GetSiteCount(); ++site) {
      if (site != lost_site_)
        delays.SetDelay(GetSiteId(site), problem_.GetAccessDelays(listener_index)[site]);
    }
    ApplyStandbyHint(problem_.listeners[listener_index].standby_hint, delays);
    return delays;
  }

  SiteDelays ApplyPrices(const StandbyPlan& plan, size_t listener_index) const {
    return plan.ApplyPrices(problem_.listeners[listener_index].key.player_id,
                            GetHintedDelays(listener_index));
  }

  bool HaveSimilarFlows(const StandbyPlan& plan, const StandbyPlan& other_plan) const {
    const SiteCounts flows = CountFlows(plan);
    return std::equal(
        flows.begin(), flows.end(), CountFlows(other_plan).begin(),
        [&](double a, double b) { return std::abs(a - b) <= kMaxShareDrift * listener_count_; });
  }

  // Scales `rooms` to the sample. If they do not suffice, the survivors share the overload.
  std::vector<int> GetSampleLimits(SiteCounts rooms) const {
    rooms[lost_site_] = 0;
    const double overload =
        std::max(0.0, listener_count_ - std::reduce(rooms.begin(), rooms.end())) /
        static_cast<double>(rooms.size() - 1);
    std::vector<int> limits(rooms.size());
    for (size_t site = 0; site < rooms.size(); ++site) {
      limits[site] = static_cast<int>(std::ceil(
          (rooms[site] + overload) * static_cast<double>(sample_.size()) / listener_count_));
    }
    limits[lost_site_] = 0;
    return limits;
  }

  // The prices are those of the assignment with the least total delay.
  StandbyPlan MakePlan(const SiteCounts& rooms) const {
    StandbyPlan plan{GetSiteId(lost_site_)};
    SiteCosts costs(sample_.size(), rooms.size());
    for (size_t item = 0; item < sample_.size(); ++item) {
      const SiteDelays delays = ApplyPrices(plan, sample_[item]);
      for (size_t site = 0; site < rooms.size(); ++site)
        costs[item][site] =
            static_cast<float>(delays.GetDelay(GetSiteId(site))) / ToCompactDelay(1ms);
    }
    WorkerPool calling_thread;
    SitePrices prices{};
    SolveTransportation(costs, GetSampleLimits(rooms), calling_thread, prices);
    for (size_t site = 0; site < rooms.size(); ++site) {
      const auto price =
          static_cast<uint8_t>(std::min<double>(std::round(prices[site]), UINT8_MAX));
      if (site != lost_site_ && price > 0) plan.prices.push_back({GetSiteId(site), price});
    }
    return plan;
  }

  const PlacementProblem& problem_;
  SiteIndex lost_site_;
  double listener_count_;
  std::vector<size_t> sample_;  // Indices of listeners.
};

}  // namespace

StandbyReserve PlanStandbys(const PlacementProblem& problem, const SitePlan& site_plan,
                            WorkerPool& workers) {
  const std::span<const SiteIndex> listener_sites = site_plan.listener_sites;
  const size_t site_count = problem.GetSiteCount();
  StandbyReserve reserve{.inherited_counts = std::vector<int>(site_count)};
  if (site_count < 2) return reserve;

  SiteCounts counts(site_count);
  for (const SiteIndex site : listener_sites) ++counts[site];
  const std::vector<int> limits = problem.cluster.GetSiteLimits(listener_sites.size());
  SiteCounts rooms(site_count);
  for (size_t site = 0; site < site_count; ++site) {
    if (!site_plan.contended_sites[site]) rooms[site] = std::max(0.0, limits[site] - counts[site]);
  }

  std::vector<std::optional<StandbyPlan>> plans(site_count);
  std::vector<SiteCounts> flows(site_count);
  workers.RunTasks(site_count, [&](size_t site, size_t) {
    const SiteLoss loss(problem, listener_sites, static_cast<SiteIndex>(site), counts[site]);
    plans[site] = loss.ChoosePlan(rooms);
    flows[site] = loss.CountFlows(plans[site]);
  });
  for (size_t site = 0; site < site_count; ++site) {
    if (plans[site]) reserve.plans.push_back(*plans[site]);
    int& count = reserve.inherited_counts[site];
    for (const SiteCounts& loss_flows : flows)
      count = std::max(count, static_cast<int>(std::lround(loss_flows[site])));
  }
  return reserve;
}

}  // namespace localemix
