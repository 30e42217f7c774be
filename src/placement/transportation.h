#pragma once

#include "placement/site_costs.h"

namespace localemix {

// Returns a site for each item that minimises the total cost exactly, with at most `limits[site]`
// items in each site. The limits must add up to at least the number of items.
std::vector<SiteIndex> SolveTransportation(const SiteCosts& costs, std::span<const int> limits);

}  // namespace localemix
