#pragma once

#include "placement/site_costs.h"

namespace localemix {

// Each item of a site beyond `counts[site]` costs `excess_price`. Without counts, none does.
struct SoftLimits {
  std::vector<int> counts;
  float excess_price = 0;
};

// Returns a site for each item that minimises the total cost exactly, with at most `limits[site]`
// items in each site. The limits must add up to at least the number of items.
std::vector<SiteIndex> SolveTransportation(const SiteCosts& costs, std::span<const int> limits,
                                           const SoftLimits& soft_limits = {});

}  // namespace localemix
