#pragma once

#include <nlohmann/json.hpp>

#include "loadtest/load_test.h"

namespace localemix {

// The small world of the seed sweep that docs/simulator.md describes.
inline LoadTestOptions MakeSmallWorldOptions(uint64_t seed) {
  return {.scenario = {.player_count = 60, .duration = 12s, .seed = seed},
          .sites = {"London", "Frankfurt", "Washington", "Tokyo", "Sydney"},
          .is_simulated = true,
          .settle_time = 3s};
}

}  // namespace localemix
