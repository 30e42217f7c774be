#pragma once

#include "benchmarks/placement/cluster_model.h"
#include "benchmarks/placement/pair_statistics.h"

namespace localemix {

struct EvaluatorConfig {
  ClusterModelConfig cluster;
  // Both apply only under a policy that uses routing.
  bool uses_relays = true;
  bool uses_second_uplinks = true;
  Duration measurement_start{};  // Earlier frames and handovers are not counted.
};

struct Evaluation {
  MissRates misses;
  MissRates misses_110;  // With best routes up to 110 ms counted as feasible.
  double excess_p99_ms = 0;
  double hearing_percent = 0;
  double on_owner_percent = 0;
  double handovers_per_listener_minute = 0;
  double site_changes_per_listener_minute = 0;
  double tile_changes_per_listener_minute = 0;
  // The share of the listeners' time on mixers that are saturated, and on those that are late.
  double saturated_percent = 0;
  double late_percent = 0;
  double uplinks_per_frame = 0;
  double mixers_per_frame = 0;  // That decode a frame which somebody hears.
  double max_mixer_fill_percent = 0;
  double delta_bytes_per_second = 0;
  size_t locale_count = 0;  // At the end, like the next two.
  size_t override_count = 0;
  size_t snapshot_bytes = 0;
  Duration solve_p50{};
  Duration solve_p99{};
};

// Plays `trace` through a ClusterModel, after 10 s for the placement to settle. Of its faults, it
// applies the kill of the busiest city and restarts.
Evaluation EvaluatePlacement(const EvaluatorConfig& config, const Trace& trace,
                             const LatencyMatrix& matrix, WorkerPool& workers);

}  // namespace localemix
