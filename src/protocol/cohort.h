#pragma once

#include "protocol/site_delays.h"

namespace localemix {

// A player's cohort is its nearest site, unless the `current` one is nearly as near.
inline SiteId ChooseCohort(const SiteDelays& delays, SiteId current) {
  constexpr int kHysteresis = ToCompactDelay(3ms);
  const SiteId nearest = delays.FindNearestSite();
  return delays.GetDelay(nearest) + kHysteresis < delays.GetDelay(current) ? nearest : current;
}

}  // namespace localemix
