#pragma once

// How many mixers each site should have.

#include "controller/mixer_monitor.h"
#include "controller/telemetry/refusal_table.h"
#include "placement/placement_input.h"

namespace localemix {

struct SiteAdvice {
  SiteId id{};
  uint32_t mixer_count = 0;  // The next three are of the available mixers.
  uint32_t capacity = 0;
  uint32_t listener_count = 0;
  uint32_t free_join_count = 0;
  uint32_t refused_count = 0;  // Players who are waiting for admission.
  uint32_t demand = 0;         // The players whom it would mix if every site had room.
  uint32_t recommended_mixer_count = 0;
};

// The sites that have mixers, but none available or nearly no room for a handover.
SiteMask FindFullSites(const LocaleMap& map, std::span<const MixerHealth> mixers);

// Returns an element for each site of `map`. With the recommended mixers, each site admits its
// demand and some growth beside the failover reserve, and all players fit without the largest site.
// A site without an available mixer keeps its active ones.
std::vector<SiteAdvice> AdviseCapacity(const LocaleMap& map, std::span<const MixerHealth> mixers,
                                       const PlacementInput& input,
                                       const CountsBySite& refused_counts);

}  // namespace localemix
