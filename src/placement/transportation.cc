// Successive shortest paths on the graph of sites. Every item starts at its cheapest site. Each
// augmentation takes one item out of an overfull site, along the cheapest chain of moves that ends
// at a site with room. Site prices keep the edge lengths non-negative.

#include "placement/transportation.h"

#include <limits>
#include <queue>

namespace localemix {
namespace {

class TransportationSolver {
 public:
  TransportationSolver(const SiteCosts& costs, std::span<const int> limits)
      : costs_(costs),
        sites_(costs.GetItemCount()),
        free_slots_(limits.begin(), limits.end()),
        prices_(limits.size()),
        moves_(limits.size()) {
    for (size_t item = 0; item < sites_.size(); ++item) {
      sites_[item] = FindCheapestSite(costs[item]);
      --free_slots_[sites_[item]];
    }
  }

  std::vector<SiteIndex> AssignSites() {
    for (size_t site = 0; site < free_slots_.size(); ++site) {
      while (free_slots_[site] < 0) EvictItem(static_cast<SiteIndex>(site));
    }
    return std::move(sites_);
  }

 private:
  using Move = std::pair<float, uint32_t>;  // The added cost, and the item.
  using MoveQueue = std::priority_queue<Move, std::vector<Move>, std::greater<>>;

  struct PathNode {
    double distance = std::numeric_limits<double>::infinity();
    uint32_t arriving_item = 0;
    bool is_settled = false;
  };

  Move MakeMove(uint32_t item, size_t target) const {
    return {costs_[item][target] - costs_[item][sites_[item]], item};
  }

  // Only sites that fill up pay for their queues.
  void BuildMoveQueues(SiteIndex source) {
    std::vector<std::vector<Move>> moves(free_slots_.size());
    for (uint32_t item = 0; item < sites_.size(); ++item) {
      if (sites_[item] != source) continue;
      for (size_t target = 0; target < moves.size(); ++target)
        moves[target].push_back(MakeMove(item, target));
    }
    for (std::vector<Move>& queue : moves)
      moves_[source].emplace_back(std::greater<>(), std::move(queue));
  }

  void RelaxEdges(SiteIndex source, std::span<PathNode> nodes) {
    if (moves_[source].empty()) BuildMoveQueues(source);
    for (size_t target = 0; target < nodes.size(); ++target) {
      if (nodes[target].is_settled) continue;
      MoveQueue& queue = moves_[source][target];
      while (!queue.empty() && sites_[queue.top().second] != source) queue.pop();
      if (queue.empty()) return;
      const double distance =
          nodes[source].distance + queue.top().first + prices_[target] - prices_[source];
      if (distance < nodes[target].distance) nodes[target] = {distance, queue.top().second};
    }
  }

  // Runs Dijkstra's algorithm from `source`, and returns the nearest site with room.
  SiteIndex FindPath(SiteIndex source, std::span<PathNode> nodes) {
    nodes[source].distance = 0;
    SiteIndex site = source;
    while (free_slots_[site] <= 0) {
      nodes[site].is_settled = true;
      RelaxEdges(site, nodes);
      const auto nearest =
          std::min_element(nodes.begin(), nodes.end(), [](const PathNode& a, const PathNode& b) {
            return std::tie(a.is_settled, a.distance) < std::tie(b.is_settled, b.distance);
          });
      LOCALEMIX_CHECK(!nearest->is_settled);
      site = static_cast<SiteIndex>(nearest - nodes.begin());
    }
    return site;
  }

  void EvictItem(SiteIndex source) {
    std::array<PathNode, kMaxSites> storage;
    const std::span<PathNode> nodes = std::span(storage).first(free_slots_.size());
    SiteIndex site = FindPath(source, nodes);
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (nodes[index].is_settled) prices_[index] += nodes[site].distance - nodes[index].distance;
    }
    ++free_slots_[source];
    --free_slots_[site];
    while (site != source) {
      const uint32_t item = nodes[site].arriving_item;
      const SiteIndex previous_site = std::exchange(sites_[item], site);
      for (size_t target = 0; target < moves_[site].size(); ++target)
        moves_[site][target].push(MakeMove(item, target));
      site = previous_site;
    }
  }

  const SiteCosts& costs_;
  std::vector<SiteIndex> sites_;
  std::vector<int> free_slots_;
  std::vector<double> prices_;
  std::vector<std::vector<MoveQueue>> moves_;  // By source and target. May hold items that left.
};

}  // namespace

std::vector<SiteIndex> SolveTransportation(const SiteCosts& costs, std::span<const int> limits) {
  return TransportationSolver(costs, limits).AssignSites();
}

}  // namespace localemix
