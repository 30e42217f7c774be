#pragma once

#include "placement/site_load.h"

namespace localemix {

struct SitePacking {
  std::vector<std::vector<Shard>> region_shards;  // Ordered by hash, and without cohorts.
};

// Divides the regions among the mixers of `site`, with as much room for a cheer as the site has.
//
// A region is on the mixer that `defaults` names, where its players have joined, unless that is
// gone or has too much load. It then prefers the mixers of its neighbours, and is split by listener
// hash only if no mixer can take it whole. `reserve_count` of the listeners in `site_load` would
// come only with the loss of another site. They count only on the mixers of crowds.
SitePacking PackRegions(const LiveSite& site, std::span<const Region> regions,
                        const SiteLoad& site_load, const SiteMixers& defaults, float reserve_count);

}  // namespace localemix
