#pragma once

#include <optional>
#include <vector>

#include "protocol/site_delays.h"

namespace localemix {

struct StandbyPrice {
  SiteId site{};
  uint8_t delay_ms = 0;  // The site counts as this much further away.
  LOCALEMIX_FIELDS(site, delay_ms)
  bool operator==(const StandbyPrice&) const = default;
};

// Where the listeners of site `id` go if it is lost. A site has a plan only if their nearest other
// sites lack the capacity. The prices divert the listeners who lose the least by that.
struct StandbyPlan {
  SiteId id{};
  std::vector<StandbyPrice> prices;
  LOCALEMIX_FIELDS(id, prices)
  bool operator==(const StandbyPlan&) const = default;

  // Adds the prices to a player's `delays`, and a fixed random amount that divides players with
  // equal delays. Site `id` becomes unreachable. The nearest site of the result is the standby's.
  SiteDelays ApplyPrices(PlayerId player_id, SiteDelays delays) const;
};

// Makes the site of a StandbyHint the nearest one of `delays`, unless it is unreachable. Prices
// still apply to it.
void ApplyStandbyHint(std::optional<SiteId> site, SiteDelays& delays);

}  // namespace localemix
