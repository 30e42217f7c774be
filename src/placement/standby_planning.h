#pragma once

#include "placement/site_plan.h"

namespace localemix {

struct StandbyReserve {
  std::vector<StandbyPlan> plans;  // Ordered by ID.
  // For each live site, the most listeners that the loss of one other site adds to it.
  std::vector<int> inherited_counts;
};

// Plans for the loss of each one site.
StandbyReserve PlanStandbys(const PlacementProblem& problem, const SitePlan& site_plan,
                            WorkerPool& workers);

}  // namespace localemix
