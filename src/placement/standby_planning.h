#pragma once

#include "placement/problem.h"

namespace localemix {

struct StandbyReserve {
  std::vector<StandbyPlan> plans;  // Ordered by ID.
  // For each live site, the most listeners that the loss of one other site adds to it.
  std::vector<int> inherited_counts;
};

// Plans for the loss of each one site, given every listener's site.
StandbyReserve PlanStandbys(const PlacementProblem& problem,
                            std::span<const SiteIndex> listener_sites, WorkerPool& workers);

}  // namespace localemix
