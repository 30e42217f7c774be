#pragma once

#include <nlohmann/json.hpp>

#include "loadtest/load_test.h"
#include "simulator/simulation.h"

namespace localemix {

inline RunReport SimulateRun(RunConfig config, size_t thread_count = 1,
                             const LeaderVisitor& visit_leader = {}) {
  const auto plan = RunPlan::Create(std::move(config)).value();
  const auto outcome = PlayRun(*plan, *StartSimulation(*plan, thread_count, visit_leader),
                               [](const std::string&) {});
  return JudgeRun(plan->GetSetup(), outcome.value().evidence).value();
}

// The small world of the seed sweep that docs/simulator.md describes.
inline LoadTestOptions MakeSmallWorldOptions(uint64_t seed) {
  return {.scenario = {.player_count = 60, .duration = 12s, .seed = seed},
          .sites = {"London", "Frankfurt", "Washington", "Tokyo", "Sydney"},
          .is_simulated = true,
          .settle_time = 3s};
}

}  // namespace localemix
