#pragma once

// The policies that Policy::kDeadline is compared with. None uses overrides. Whatever does not fit
// its preferred site goes to the next best one.

#include "placement/labeling.h"
#include "placement/site_plan.h"

namespace localemix {

inline constexpr uint8_t kMinSumLocaleLevel = 7;  // 128 m.

// The locale graph of Policy::kMinSum. Its cost is the sum of the routes of all pairs in range, in
// kCompactDelayUnit. `locales` must cover all listeners.
LabelingProblem BuildMinSumProblem(const PlacementProblem& problem,
                                   std::span<const NestedLocale> locales);

// One site for each locale, chosen to minimise the sum of routes.
SitePlan PlanMinSum(const PlacementProblem& problem, std::span<const Region> regions);
// Each cohort at its nearest site.
SitePlan PlanNearest(const PlacementProblem& problem, std::span<const Region> regions);
// Everybody at the site with the least mean delay to all players.
SitePlan PlanCentral(const PlacementProblem& problem, std::span<const Region> regions);

}  // namespace localemix
