#pragma once

#include "placement/regions.h"

namespace localemix {

// Divides the regions among the mixers of `site`, and returns each region's shards, ordered by hash
// and without cohorts. `region_loads` is in listeners.
//
// Shards of the map stay unless their mixer is gone or has too much load. Adjacent regions share a
// mixer where they fit, and a region is split by listener hash only if no mixer can take it whole.
std::vector<std::vector<Shard>> PackRegions(const LiveSite& site, std::span<const Region> regions,
                                            std::span<const float> region_loads);

}  // namespace localemix
