// Successive shortest paths on the graph of sites. Every item starts at its cheapest site, which
// accepts items up to its soft limit. Each augmentation takes one more item along the cheapest
// chain of moves, possibly empty, that ends at a site which accepts it. Site prices keep the edge
// lengths non-negative.

#include "placement/transportation.h"

#include <limits>
#include <queue>

namespace localemix {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

class TransportationSolver {
 public:
  TransportationSolver(const SiteCosts& costs, std::span<const int> limits,
                       const SoftLimits& soft_limits)
      : costs_(costs),
        limits_(limits),
        soft_limits_(limits.begin(), limits.end()),
        excess_price_(soft_limits.excess_price),
        sites_(costs.GetItemCount()),
        accepted_counts_(limits.size()),
        prices_(limits.size()),
        moves_(limits.size()) {
    for (size_t site = 0; site < soft_limits.counts.size(); ++site)
      soft_limits_[site] = std::min(limits[site], soft_limits.counts[site]);
  }

  std::vector<SiteIndex> AssignSites() {
    std::vector<SiteIndex> surplus_sites;
    for (size_t item = 0; item < sites_.size(); ++item) {
      const SiteIndex site = sites_[item] = FindCheapestSite(costs_[item]);
      if (accepted_counts_[site] < soft_limits_[site]) {
        ++accepted_counts_[site];
      } else {
        surplus_sites.push_back(site);
      }
    }
    for (const SiteIndex site : surplus_sites) AugmentFlow(site);
    return std::move(sites_);
  }

 private:
  using Move = std::pair<float, uint32_t>;  // The added cost, and the item.
  using MoveQueue = std::priority_queue<Move, std::vector<Move>, std::greater<>>;

  struct PathNode {
    double distance = kInfinity;
    uint32_t arriving_item = 0;
    bool is_settled = false;
  };

  Move MakeMove(uint32_t item, size_t target) const {
    return {costs_[item][target] - costs_[item][sites_[item]], item};
  }

  // Only sites that fill up pay for their queues.
  void BuildMoveQueues(SiteIndex source) {
    std::vector<std::vector<Move>> moves(limits_.size());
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

  // The price at which `site` accepts one more item.
  double GetAcceptancePrice(SiteIndex site) const {
    if (accepted_counts_[site] >= limits_[site]) return kInfinity;
    return accepted_counts_[site] < soft_limits_[site] ? 0 : excess_price_;
  }

  // Runs Dijkstra's algorithm from `source`. Returns the length and the last site of the path.
  std::pair<double, SiteIndex> FindPath(SiteIndex source, std::span<PathNode> nodes) {
    nodes[source].distance = 0;
    std::pair path(kInfinity, kNoSite);
    for (SiteIndex site = source; !nodes[site].is_settled && nodes[site].distance < path.first;) {
      nodes[site].is_settled = true;
      path =
          std::min(path, {nodes[site].distance + GetAcceptancePrice(site) - prices_[site], site});
      if (nodes[site].distance >= path.first) break;
      RelaxEdges(site, nodes);
      const auto nearest =
          std::min_element(nodes.begin(), nodes.end(), [](const PathNode& a, const PathNode& b) {
            return std::tie(a.is_settled, a.distance) < std::tie(b.is_settled, b.distance);
          });
      site = static_cast<SiteIndex>(nearest - nodes.begin());
    }
    LOCALEMIX_CHECK(path.first < kInfinity);
    return path;
  }

  void AugmentFlow(SiteIndex source) {
    std::array<PathNode, kMaxSites> storage;
    const std::span<PathNode> nodes = std::span(storage).first(limits_.size());
    const auto [length, last_site] = FindPath(source, nodes);
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (nodes[index].is_settled) prices_[index] += length - nodes[index].distance;
    }
    ++accepted_counts_[last_site];
    for (SiteIndex site = last_site; site != source;) {
      const uint32_t item = nodes[site].arriving_item;
      const SiteIndex previous_site = std::exchange(sites_[item], site);
      for (size_t target = 0; target < moves_[site].size(); ++target)
        moves_[site][target].push(MakeMove(item, target));
      site = previous_site;
    }
  }

  const SiteCosts& costs_;
  std::span<const int> limits_;
  std::vector<int> soft_limits_;
  double excess_price_;
  std::vector<SiteIndex> sites_;
  std::vector<int> accepted_counts_;
  std::vector<double> prices_;
  std::vector<std::vector<MoveQueue>> moves_;  // By source and target. May hold items that left.
};

}  // namespace

std::vector<SiteIndex> SolveTransportation(const SiteCosts& costs, std::span<const int> limits,
                                           const SoftLimits& soft_limits) {
  return TransportationSolver(costs, limits, soft_limits).AssignSites();
}

}  // namespace localemix
