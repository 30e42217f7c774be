#include "placement/labeling.h"

#include <limits>

#include "base/random.h"
#include "placement/disjoint_sets.h"

namespace localemix {
namespace {

constexpr int kMaxRoundCount = 8;
constexpr int kRandomGroupCount = 3000;  // Per round.
constexpr size_t kMaxRandomGroupSize = 16;
constexpr size_t kMaxForcedCount = 2;
constexpr double kMinRelativeGain = 1e-6;  // Above rounding errors, so that the search ends.

using Group = std::span<const uint32_t>;
using CostRow = std::array<float, kMaxSites>;

class LabelingSolver {
 public:
  explicit LabelingSolver(const LabelingProblem& problem)
      : problem_(problem),
        site_count_(problem.site_limits.size()),
        sites_(problem.node_loads.size(), kNoSite),
        free_slots_(problem.site_limits) {}

  std::vector<SiteIndex> AssignSites() {
    ConstructGreedily();
    for (int round = 0; round < kMaxRoundCount; ++round) {
      has_improved_ = false;
      MoveNodesAndEdges();
      MoveComponents([&](uint32_t a, uint32_t b) { return sites_[a] == sites_[b]; });
      MoveComponents([](uint32_t, uint32_t) { return true; });
      ReinsertRandomGroups();
      if (!has_improved_) break;
    }
    return std::move(sites_);
  }

 private:
  void SetSite(uint32_t node, SiteIndex site) {
    if (sites_[node] != kNoSite) free_slots_[sites_[node]] += problem_.node_loads[node];
    if (site != kNoSite) free_slots_[site] -= problem_.node_loads[node];
    sites_[node] = site;
  }

  // The cost of `node` at each site, with its edges to the nodes that have a site.
  CostRow GetNodeCosts(uint32_t node) const {
    CostRow costs{};
    std::copy_n(problem_.node_costs[node].begin(), site_count_, costs.begin());
    for (const auto& [other_node, weight] : problem_.edges[node]) {
      if (sites_[other_node] == kNoSite) continue;
      const std::span<const float> link_costs = problem_.link_costs[sites_[other_node]];
      for (size_t site = 0; site < site_count_; ++site) costs[site] += weight * link_costs[site];
    }
    return costs;
  }

  // The cheapest site with room for `load`, or kNoSite.
  SiteIndex FindFittingSite(const CostRow& costs, int load) const {
    SiteIndex best = kNoSite;
    for (size_t site = 0; site < site_count_; ++site) {
      const bool has_room = load == 0 || free_slots_[site] >= load;
      if (has_room && (best == kNoSite || costs[site] < costs[best]))
        best = static_cast<SiteIndex>(site);
    }
    return best;
  }

  // Nodes with the most to lose for each unit of load choose first.
  void ConstructGreedily() {
    std::vector<std::pair<float, uint32_t>> order;
    for (uint32_t node = 0; node < sites_.size(); ++node) {
      const std::span<const float> costs = problem_.node_costs[node];
      const float mean =
          std::accumulate(costs.begin(), costs.end(), 0.0F) / static_cast<float>(site_count_);
      const float regret = mean - costs[FindCheapestSite(costs)];
      order.emplace_back(-regret / static_cast<float>(std::max(problem_.node_loads[node], 1)),
                         node);
    }
    std::sort(order.begin(), order.end());
    for (const auto& [priority, node] : order) {
      SiteIndex site = FindFittingSite(GetNodeCosts(node), problem_.node_loads[node]);
      if (site == kNoSite)
        site = static_cast<SiteIndex>(std::max_element(free_slots_.begin(), free_slots_.end()) -
                                      free_slots_.begin());
      SetSite(node, site);
    }
  }

  // Unassigns `group`, and returns the cost that this removes. RestoreGroup undoes it.
  double RemoveGroup(Group group) {
    double cost = 0;
    removed_sites_.clear();
    for (const uint32_t node : group) {
      cost += GetNodeCosts(node)[sites_[node]];
      removed_sites_.push_back(sites_[node]);
      SetSite(node, kNoSite);
    }
    return cost * (1 - kMinRelativeGain);
  }

  void RestoreGroup(Group group) {
    for (size_t index = 0; index < group.size(); ++index)
      SetSite(group[index], removed_sites_[index]);
  }

  // Moves all of `group` to one site, if that lowers the cost.
  void MoveGroup(Group group) {
    const double old_cost = RemoveGroup(group);
    CostRow costs{};
    int load = 0;
    for (const uint32_t node : group) {
      const CostRow node_costs = GetNodeCosts(node);
      for (size_t site = 0; site < site_count_; ++site) costs[site] += node_costs[site];
      load += problem_.node_loads[node];
    }
    const SiteIndex site = FindFittingSite(costs, load);
    if (site == kNoSite || costs[site] >= old_cost) return RestoreGroup(group);
    for (const uint32_t node : group) SetSite(node, site);
    has_improved_ = true;
  }

  // Lets the nodes of `group` choose again in order, if that lowers the cost. The first
  // `forced_count` go to `forced_site` while it has room.
  void ReinsertGroup(Group group, int forced_count, SiteIndex forced_site) {
    double gain = RemoveGroup(group);
    for (const uint32_t node : group) {
      const CostRow costs = GetNodeCosts(node);
      const int load = problem_.node_loads[node];
      const bool is_forced = forced_count-- > 0 && free_slots_[forced_site] >= load;
      SetSite(node, is_forced ? forced_site : FindFittingSite(costs, load));
      gain -=
          sites_[node] == kNoSite ? std::numeric_limits<double>::infinity() : costs[sites_[node]];
    }
    if (gain <= 0) RestoreGroup(group);
    has_improved_ |= gain > 0;
  }

  void MoveNodesAndEdges() {
    for (uint32_t node = 0; node < sites_.size(); ++node) {
      MoveGroup(std::array{node});
      for (const LabelingEdge& edge : problem_.edges[node]) {
        if (node < edge.other_node) MoveGroup(std::array{node, edge.other_node});
      }
    }
  }

  // Moves each connected component of the edges that `is_joined` accepts.
  template <typename Predicate>
  void MoveComponents(const Predicate& is_joined) {
    DisjointSets sets(sites_.size());
    for (uint32_t node = 0; node < sites_.size(); ++node) {
      for (const LabelingEdge& edge : problem_.edges[node]) {
        if (is_joined(node, edge.other_node)) sets.JoinSets(node, edge.other_node);
      }
    }
    const std::vector<size_t> numbers = sets.NumberSets();
    std::vector<std::vector<uint32_t>> components(sites_.size());
    for (uint32_t node = 0; node < sites_.size(); ++node) components[numbers[node]].push_back(node);
    for (const std::vector<uint32_t>& component : components) {
      if (component.size() > 2) MoveGroup(component);
    }
  }

  // Exchanges nodes between full sites, which no move to one site can do.
  void ReinsertRandomGroups() {
    for (int iteration = 0; iteration < kRandomGroupCount && sites_.size() > 1; ++iteration) {
      BoundedVector<uint32_t, kMaxRandomGroupSize> group;
      for (size_t count = 2 + random_() % (kMaxRandomGroupSize - 1); count > 0; --count) {
        auto node = static_cast<uint32_t>(random_() % sites_.size());
        if (!group.empty() && random_() % 2 == 0) {
          const std::vector<LabelingEdge>& edges = problem_.edges[group[random_() % group.size()]];
          if (!edges.empty()) node = edges[random_() % edges.size()].other_node;
        }
        if (std::find(group.begin(), group.end(), node) == group.end()) group.push_back(node);
      }
      const auto forced_count = static_cast<int>(random_() % (kMaxForcedCount + 1));
      ReinsertGroup(group, forced_count, sites_[random_() % sites_.size()]);
    }
  }

  const LabelingProblem& problem_;
  size_t site_count_;
  std::vector<SiteIndex> sites_;
  std::vector<int> free_slots_;
  std::vector<SiteIndex> removed_sites_;
  Random random_{1};
  bool has_improved_ = false;
};

}  // namespace

std::vector<SiteIndex> SolveLabeling(const LabelingProblem& problem) {
  return LabelingSolver(problem).AssignSites();
}

}  // namespace localemix
