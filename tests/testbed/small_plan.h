#pragma once

#include "testbed/run_plan.h"

namespace localemix {

// Sites A, B and C have the mixers 1-2, 3-4 and 5-6, the controllers 7-9 and the etcd members
// 10-12. The city D has no site.
inline RunConfig MakeSmallConfig(std::vector<Fault> faults = {}) {
  RunConfig config{.trace = {.faults = std::move(faults), .duration = 10s},
                   .matrix = LatencyMatrix({"A", "B", "C", "D"}),
                   .cluster = {.sites = {"A", "B", "C"}, .mixers_per_site = 2, .first_port = 9000}};
  config.trace.players.push_back(
      {.id = PlayerId{1}, .city = "D", .waypoints = {{0s, {}, MoveKind::kJoin}}});
  config.matrix.SetDelay(0, 1, 30ms);
  config.matrix.SetDelay(0, 3, 7ms);
  return config;
}

inline std::unique_ptr<const RunPlan> MakeSmallPlan(std::vector<Fault> faults = {}) {
  return RunPlan::Create(MakeSmallConfig(std::move(faults))).value();
}

}  // namespace localemix
