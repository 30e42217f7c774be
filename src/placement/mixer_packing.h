#pragma once

#include "placement/site_load.h"

namespace localemix {

struct SitePacking {
  std::vector<std::vector<Shard>> region_shards;  // Ordered by hash, and without cohorts.
};

// Divides the regions among the mixers of `site`, with as much room for a cheer as the site has.
//
// Shards of the map stay unless their mixer is gone or has too much load. Adjacent regions share a
// mixer where they fit, and a region is split by listener hash only if no mixer can take it whole.
SitePacking PackRegions(const LiveSite& site, std::span<const Region> regions,
                        const SiteLoad& site_load);

}  // namespace localemix
