#pragma once

#include "base/worker_pool.h"
#include "placement/site_costs.h"

namespace localemix {

// What one more item in each site would save. It is 0 for a site with room.
using SitePrices = std::array<double, kMaxSites>;

// Returns a site for each item that minimises the total cost exactly, with at most `limits[site]`
// items in each site. The limits must add up to at least the number of items.
//
// `prices` receives those of the solution. Its initial values affect only the time: with the prices
// of a similar problem, few items move.
std::vector<SiteIndex> SolveTransportation(const SiteCosts& costs, std::span<const int> limits,
                                           WorkerPool& workers, SitePrices& prices);

}  // namespace localemix
