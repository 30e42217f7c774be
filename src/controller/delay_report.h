#pragma once

// Delays by city, where a player's city is its cohort: the nearest site.

#include <map>

#include "controller/delay_model.h"

namespace localemix {

// What the clients of one city have measured. It covers every listener.
struct CityNotices {
  uint32_t listener_count = 0;
  uint32_t over_budget_listener_count = 0;  // With at least one speaker over budget.
  uint64_t over_budget_pair_count = 0;
};

// What the DelayModel estimates for a sample of the pairs in hearing range, listener-weighted.
struct DelaySummary {
  size_t sample_count = 0;
  double weight = 0;
  Duration median{};  // Mouth to ear.
  Duration p99{};
  double physics_percent = 0;  // Over budget, by cause.
  double placement_percent = 0;
};

struct DelayReport {
  std::map<SiteId, CityNotices> cities;
  std::map<std::pair<SiteId, SiteId>, DelaySummary> city_pairs;  // By speaker's, then listener's.
  DelaySummary total;
};

DelayReport BuildDelayReport(const LocaleMap& map, const PlacementInput& input);

}  // namespace localemix
