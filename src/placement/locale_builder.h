#pragma once

#include "placement/site_load.h"
#include "placement/site_plan.h"

namespace localemix {

struct BuiltLocales {
  std::vector<Locale> locales;
  double single_owner_percent = 100;  // Of the innermost inhabited locales.
};

// Turns a choice of sites into locales, by packing each site's share onto its mixers. Every leaf
// gets shards in every live site. `inherited_counts` is each site's reserve for a failover.
// `site_loads` is from MakeSiteLoads.
BuiltLocales BuildLocales(const PlacementProblem& problem, std::span<const Region> regions,
                          std::vector<SiteLoad> site_loads, const SitePlan& plan,
                          std::span<const int> inherited_counts, WorkerPool& workers);

}  // namespace localemix
