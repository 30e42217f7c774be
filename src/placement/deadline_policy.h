#pragma once

#include "placement/listener_costs.h"
#include "placement/move_limiter.h"
#include "placement/site_plan.h"
#include "placement/transportation.h"

namespace localemix {

// Policy::kDeadline. It picks each listener's site, and encodes the result as one site for each
// cohort of each region, with overrides for the exceptions.
class DeadlinePolicy {
 public:
  DeadlinePolicy(const DeadlineConfig& config, WorkerPool& workers)
      : config_(config),
        workers_(workers),
        cost_model_(config),
        move_limiter_(config),
        handover_price_(config.handover_price) {}

  SitePlan PlanSites(const PlacementProblem& problem, std::span<const Region> regions,
                     std::span<const NeighborGrid> grids);

 private:
  bool MayReturn(const ProblemListener& listener) const;
  void AddHandoverPrices(const PlacementProblem& problem, const Region& region);
  void AdaptHandoverPrice(size_t listener_count, size_t move_count);
  std::optional<SiteId> ChooseStandbyHint(const PlacementProblem& problem,
                                          size_t listener_index) const;

  DeadlineConfig config_;
  WorkerPool& workers_;
  ListenerCostModel cost_model_;
  MoveLimiter move_limiter_;
  float handover_price_;
  SiteCosts costs_;
  SitePrices prices_by_id_{};  // Of the last solve in which each site was live, by SiteId.
  uint64_t solve_count_ = 0;
};

}  // namespace localemix
