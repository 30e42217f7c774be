#pragma once

#include <map>
#include <optional>

#include "map/locale_map.h"
#include "placement/placement_input.h"

namespace localemix {

struct LiveMixer {
  NodeId id{};
  float capacity = 0;  // Listeners; at least 1.
};

// A site with at least one mixer that accepts listeners.
struct LiveSite {
  SiteId id{};
  std::vector<LiveMixer> mixers;
  float capacity = 0;  // The sum over `mixers`.
};

// The solver numbers the live sites densely, in the order of their IDs.
using SiteIndex = uint8_t;
inline constexpr SiteIndex kNoSite = UINT8_MAX;

struct LiveCluster {
  std::vector<LiveSite> sites;
  std::array<SiteIndex, UINT8_MAX + 1> site_indices{};  // By SiteId.

  // kNoSite if `site` is not live.
  SiteIndex GetSiteIndex(SiteId site) const { return site_indices[ToInteger(site)]; }
  // How many listeners each site may be given. The limits leave room for joins, but add up to at
  // least `listener_count`: an overloaded cluster is overloaded evenly.
  std::vector<int> GetSiteLimits(size_t listener_count) const;
};

// Derives the usable capacity from membership and reports. Dead, draining and isolated mixers have
// none, and a mixer that stays overloaded loses some until it recovers.
class CapacityTracker {
 public:
  LiveCluster UpdateCluster(const LocaleMap& map, const PlacementInput& input);

 private:
  struct MixerState {
    float capacity_share = 1;  // Of the configured capacity.
    bool is_overloaded = false;
    TimePoint change_time{};  // Of either member above.
  };

  static void UpdateMixerState(TimePoint now, const Member& member, const MixerReport& report,
                               bool can_shed, MixerState& state);

  std::map<NodeId, MixerState> states_;
};

}  // namespace localemix
