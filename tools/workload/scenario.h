#pragma once

#include <span>
#include <string>
#include <vector>

#include "workload/geography.h"
#include "workload/trace.h"

namespace localemix {

struct ScenarioConfig {
  std::string name = "world";  // One of GetScenarioNames().
  size_t player_count = 1000;  // Concurrent players. Churn adds further IDs.
  Duration duration = 60s;
  uint64_t seed = 1;

  // For "rooms" only. Its players have no access delay, jitter or loss.
  size_t room_size = 50;
  size_t talker_count = 5;              // Per room.
  std::string room_city = "Frankfurt";  // Pass the city of the only site.
};

std::vector<std::string> GetScenarioNames();

// Players have IDs from 1 and live in those of `cities` that `matrix` has too. Equal arguments
// give equal traces.
Result<Trace> GenerateScenario(const ScenarioConfig& config, std::span<const City> cities,
                               const LatencyMatrix& matrix);

}  // namespace localemix
