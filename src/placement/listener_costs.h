#pragma once

#include <cmath>
#include <optional>

#include "placement/neighbor_grid.h"
#include "placement/pair_cost.h"
#include "placement/site_costs.h"

namespace localemix {

// Computes each listener's mean pair cost at each site, over its predicted neighbours.
//
// Second uplinks and relays bring a voice to any site by nearly its fastest path, wherever the
// speaker is mixed. A listener's costs therefore do not depend on the other listeners' sites.
class ListenerCostModel {
 public:
  explicit ListenerCostModel(const DeadlineConfig& config)
      : config_(config),
        unfair_weight_(std::sqrt(config.min_unfair_weight * config.max_unfair_weight)) {}

  // `grids` has the neighbours for each lookahead of the configuration.
  void ComputeCosts(const PlacementProblem& problem, std::span<const NeighborGrid> grids,
                    WorkerPool& workers, SiteCosts& costs);

 private:
  // `LaneCount` is PlacementProblem::lane_count.
  template <size_t LaneCount>
  void ComputeArrivalDelays(const PlacementProblem& problem, WorkerPool& workers);
  // Returns the share of `speakers` whose route to the listener's current site is unfair.
  template <size_t LaneCount>
  float AddPairCosts(const PlacementProblem& problem, uint32_t listener,
                     std::span<const Neighbor> speakers, float weight, SiteCosts& costs);
  template <size_t LaneCount>
  void SumPairCosts(const PlacementProblem& problem, std::span<const NeighborGrid> grids,
                    WorkerPool& workers, SiteCosts& costs);
  void AdaptUnfairWeight();

  DeadlineConfig config_;
  float unfair_weight_;
  Duration overhead_{};
  // Working memory, kept between solves to avoid page faults.
  std::vector<int16_t> arrival_delays_;  // From each player to each site, by the fastest path.
  std::vector<float> weight_sums_;
  std::vector<std::optional<float>> unfair_shares_;  // Of each listener who has a neighbour.
};

}  // namespace localemix
