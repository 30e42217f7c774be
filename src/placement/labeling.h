#pragma once

// Capacitated metric labelling, also known as fixed-hub single allocation. It is NP-hard.

#include "placement/site_costs.h"

namespace localemix {

struct LabelingEdge {
  uint32_t other_node = 0;
  float weight = 0;
};

// Minimise the sum of `node_costs[node][site(node)]`, plus for each edge its weight times
// `link_costs[site(node)][site(other_node)]`.
struct LabelingProblem {
  SiteCosts node_costs;
  std::vector<int> node_loads;
  std::vector<std::vector<LabelingEdge>> edges;  // By node. Each edge is listed at both ends.
  SiteCosts link_costs;                          // Symmetric, with a zero diagonal.
  std::vector<int> site_limits;                  // Exceeded only by a node that fits nowhere.
};

// Returns each node's site, from greedy construction and local search.
std::vector<SiteIndex> SolveLabeling(const LabelingProblem& problem);

}  // namespace localemix
