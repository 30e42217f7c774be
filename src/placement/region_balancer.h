#pragma once

#include "placement/capacity_tracker.h"

namespace localemix {

// A region that is no crowd, and whose listeners in one site share a mixer.
struct WholeRegion {
  size_t region = 0;
  size_t mixer = 0;  // Both mixers are indices into LiveSite::mixers.
  size_t default_mixer = 0;
  float listener_count = 0;
  float load = 0;
  float failover_load = 0;  // With the listeners that the loss of another site would add.
  // From 0 to 1: the share of its borders that a move would cut. Negative if it is moving anyway.
  float move_cost = 0;
};

// What a mixer carries beside its whole regions.
struct BaseLoad {
  float load = 0;
  float listener_count = 0;
  bool has_crowd = false;
};

// Changes the mixers of as few `regions` as it must. A mixer sheds regions if it is much fuller
// than its site or late, and only to one that has the room. They return to their default mixers
// when those are emptier than the site. `base_loads` is indexed like `mixers`.
void BalanceRegions(std::span<const LiveMixer> mixers, std::span<const BaseLoad> base_loads,
                    std::span<WholeRegion> regions);

}  // namespace localemix
