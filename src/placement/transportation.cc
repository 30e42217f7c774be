// Successive shortest paths on the graph of sites. Vacancies, which cost nothing anywhere, fill the
// capacity that the items leave. Every item and vacancy starts where its cost plus the site's price
// is lowest. Each augmentation then follows the cheapest chain of moves from a site above its limit
// to one below it. The prices keep the edge lengths non-negative.

#include "placement/transportation.h"

#include <limits>
#include <numeric>
#include <queue>

#include "placement/parallel_loop.h"

namespace localemix {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr uint32_t kVacancy = UINT32_MAX;

class TransportationSolver {
 public:
  TransportationSolver(const SiteCosts& costs, std::span<const int> limits, WorkerPool& workers,
                       std::span<double> prices)
      : costs_(costs),
        workers_(workers),
        prices_(prices),
        sites_(costs.GetItemCount()),
        deficits_(limits.begin(), limits.end()),
        vacancy_counts_(limits.size()),
        moves_(limits.size()) {}

  std::vector<SiteIndex> AssignSites() {
    ForEachIndex(workers_, sites_.size(), [&](size_t item) { sites_[item] = FindBestSite(item); });
    for (const SiteIndex site : sites_) --deficits_[site];
    const auto cheapest_site = std::min_element(prices_.begin(), prices_.end()) - prices_.begin();
    vacancy_counts_[cheapest_site] = std::reduce(deficits_.begin(), deficits_.end());
    deficits_[cheapest_site] -= vacancy_counts_[cheapest_site];
    LOCALEMIX_CHECK(vacancy_counts_[cheapest_site] >= 0);

    for (size_t site = 0; site < deficits_.size(); ++site) {
      while (deficits_[site] < 0) AugmentFlow(static_cast<SiteIndex>(site));
    }
    const double min_price = *std::min_element(prices_.begin(), prices_.end());
    for (double& price : prices_) price -= min_price;
    return std::move(sites_);
  }

 private:
  using Move = std::pair<float, uint32_t>;  // The added cost, and the item.
  using MoveQueue = std::priority_queue<Move, std::vector<Move>, std::greater<>>;

  struct PathNode {
    double distance = kInfinity;
    uint32_t arriving_item = kVacancy;
    SiteIndex previous_site = kNoSite;
    bool is_settled = false;
  };

  SiteIndex FindBestSite(size_t item) const {
    std::pair best(kInfinity, SiteIndex{});
    for (size_t site = 0; site < prices_.size(); ++site)
      best = std::min(best, {costs_[item][site] + prices_[site], site});
    return best.second;
  }

  Move MakeMove(uint32_t item, size_t target) const {
    return {costs_[item][target] - costs_[item][sites_[item]], item};
  }

  // Only sites that fill up pay for their queues.
  void BuildMoveQueues(SiteIndex source) {
    std::vector<uint32_t> items;
    for (uint32_t item = 0; item < sites_.size(); ++item) {
      if (sites_[item] == source) items.push_back(item);
    }
    moves_[source].resize(prices_.size());
    workers_.RunTasks(prices_.size(), [&](size_t target, size_t) {
      std::vector<Move> moves;
      moves.reserve(2 * items.size());
      for (const uint32_t item : items) moves.push_back(MakeMove(item, target));
      moves_[source][target] = MoveQueue(std::greater<>(), std::move(moves));
    });
  }

  // Returns nothing if `source` is empty. A move saves cost only if `target` has a higher price.
  std::optional<Move> FindCheapestMove(SiteIndex source, size_t target) {
    const bool has_vacancy = vacancy_counts_[source] > 0;
    if (has_vacancy && prices_[target] <= prices_[source]) return Move{0, kVacancy};
    if (moves_[source].empty()) BuildMoveQueues(source);
    MoveQueue& queue = moves_[source][target];
    while (!queue.empty() && sites_[queue.top().second] != source) queue.pop();
    if (has_vacancy && (queue.empty() || queue.top().first >= 0)) return Move{0, kVacancy};
    return queue.empty() ? std::nullopt : std::optional(queue.top());
  }

  void RelaxEdges(SiteIndex source, std::span<PathNode> nodes) {
    nodes[source].is_settled = true;
    for (size_t target = 0; target < nodes.size(); ++target) {
      if (nodes[target].is_settled) continue;
      const std::optional<Move> move = FindCheapestMove(source, target);
      if (!move) return;
      const double distance =
          nodes[source].distance + std::max(0.0, move->first + prices_[target] - prices_[source]);
      if (distance < nodes[target].distance) nodes[target] = {distance, move->second, source};
    }
  }

  // Runs Dijkstra's algorithm from `source`. Returns the nearest site with a deficit.
  SiteIndex FindPath(SiteIndex source, std::span<PathNode> nodes) {
    const auto get_rank = [&](size_t site) {
      return std::tuple(nodes[site].is_settled, nodes[site].distance, deficits_[site] <= 0);
    };
    nodes[source].distance = 0;
    size_t nearest = source;
    while (deficits_[nearest] <= 0) {
      RelaxEdges(static_cast<SiteIndex>(nearest), nodes);
      for (size_t site = 0; site < nodes.size(); ++site) {
        if (get_rank(site) < get_rank(nearest)) nearest = site;
      }
    }
    return static_cast<SiteIndex>(nearest);
  }

  void MoveItem(uint32_t item, SiteIndex site) {
    sites_[item] = site;
    for (size_t target = 0; target < moves_[site].size(); ++target)
      moves_[site][target].push(MakeMove(item, target));
  }

  void AugmentFlow(SiteIndex source) {
    std::array<PathNode, kMaxSites> storage;
    const std::span<PathNode> nodes = std::span(storage).first(prices_.size());
    const SiteIndex sink = FindPath(source, nodes);
    for (size_t site = 0; site < nodes.size(); ++site) {
      if (nodes[site].is_settled) prices_[site] += nodes[sink].distance - nodes[site].distance;
    }
    int64_t flow = std::min(-deficits_[source], deficits_[sink]);
    for (SiteIndex site = sink; site != source; site = nodes[site].previous_site) {
      const PathNode& node = nodes[site];
      flow =
          std::min(flow, node.arriving_item == kVacancy ? vacancy_counts_[node.previous_site] : 1);
    }
    deficits_[source] += flow;
    deficits_[sink] -= flow;
    for (SiteIndex site = sink; site != source; site = nodes[site].previous_site) {
      if (nodes[site].arriving_item == kVacancy) {
        vacancy_counts_[nodes[site].previous_site] -= flow;
        vacancy_counts_[site] += flow;
      } else {
        MoveItem(nodes[site].arriving_item, site);
      }
    }
  }

  const SiteCosts& costs_;
  WorkerPool& workers_;
  std::span<double> prices_;
  std::vector<SiteIndex> sites_;
  std::vector<int64_t> deficits_;  // Each site's limit, minus its items and vacancies.
  std::vector<int64_t> vacancy_counts_;
  std::vector<std::vector<MoveQueue>> moves_;  // By source and target. May hold items that left.
};

}  // namespace

std::vector<SiteIndex> SolveTransportation(const SiteCosts& costs, std::span<const int> limits,
                                           WorkerPool& workers, SitePrices& prices) {
  return TransportationSolver(costs, limits, workers, std::span(prices).first(limits.size()))
      .AssignSites();
}

}  // namespace localemix
