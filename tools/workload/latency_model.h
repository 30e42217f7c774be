#pragma once

// The built-in geography, used when no measured one is given. See docs/latency-model.md.

#include <vector>

#include "workload/geography.h"

namespace localemix {

std::vector<City> GetModelCities();
// Shortest paths over terrestrial and submarine cable routes between GetModelCities().
LatencyMatrix BuildModelMatrix();

}  // namespace localemix
