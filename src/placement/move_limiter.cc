#include "placement/move_limiter.h"

#include <algorithm>

#include "placement/placer.h"

namespace localemix {
namespace {

// The moves to a site that may be pending at once, as a share of the most that it could take.
constexpr double kMaxInflowShare = 0.1;
// In each solve, an overfull site may shed this share of its listeners.
constexpr double kMaxReliefShare = 0.04;
// While the listeners grow by this share in one solve, the mixers need their room and time for
// joins.
constexpr double kMinSurgeGrowth = 0.05;
// So few moves in one solve load no cluster, so neither rate is lower.
constexpr double kMinMoveCount = 32;

struct Move {
  double gain = 0;
  uint32_t listener = 0;
};

// How many more moves a site takes part in.
struct SiteQuota {
  double inflow_count = 0;
  double relief_count = 0;
};
using SiteQuotas = std::array<SiteQuota, kMaxSites>;

SiteQuotas ComputeQuotas(const PlacementProblem& problem, const SiteOptimum& optimum,
                         std::span<const SiteIndex> sites, std::span<const Move> ordered_moves) {
  SiteQuotas quotas{};
  std::array<double, kMaxSites> counts{};
  for (const ProblemListener& listener : problem.listeners) ++counts[listener.current_site];
  for (const Move& move : ordered_moves) {
    --counts[problem.listeners[move.listener].current_site];
    ++counts[sites[move.listener]];
    --quotas[sites[move.listener]].inflow_count;
  }
  for (size_t site = 0; site < problem.GetSiteCount(); ++site) {
    // An empty site measures only a lower bound of its capacity.
    double capacity = 0;
    for (const LiveMixer& mixer : problem.cluster.sites[site].mixers)
      capacity += problem.map.FindMember(mixer.id)->capacity;
    quotas[site].inflow_count +=
        std::min<double>(problem.cluster.sites[site].free_count,
                         std::max(std::round(kMaxInflowShare * kMaxFill * capacity), 1.0));
    quotas[site].relief_count = std::min(counts[site] - optimum.limits[site],
                                         std::max(kMaxReliefShare * counts[site], kMinMoveCount));
  }
  return quotas;
}

// By descending gain, which includes the prices of full sites.
std::vector<Move> ListMoves(const PlacementProblem& problem, const SiteOptimum& optimum,
                            std::span<const SiteIndex> sites) {
  std::vector<Move> moves;
  for (uint32_t index = 0; index < sites.size(); ++index) {
    const SiteIndex source = problem.listeners[index].current_site;
    if (sites[index] == source) continue;
    const auto get_cost = [&](SiteIndex site) {
      return optimum.costs[index][site] + optimum.prices[site];
    };
    moves.push_back({get_cost(source) - get_cost(sites[index]), index});
  }
  std::ranges::stable_sort(moves, std::greater{}, &Move::gain);
  return moves;
}

}  // namespace

double MoveLimiter::RefillTokens(size_t listener_count) {
  const auto count = static_cast<double>(listener_count);
  const double refill_count =
      std::max(config_.max_move_rate * count / (1min / kSolveInterval), kMinMoveCount);
  used_token_count_ = std::max(used_token_count_ - refill_count, 0.0);
  return std::max(config_.max_move_burst * count, 4 * kMinMoveCount);
}

MoveSummary MoveLimiter::LimitMoves(const PlacementProblem& problem, const SiteOptimum& optimum,
                                    std::span<SiteIndex> sites) {
  const auto get_order = [&](const Move& move) {
    return std::pair(problem.listeners[move.listener].key.player_id,
                     problem.cluster.sites[sites[move.listener]].id);
  };
  std::vector<Move> moves = ListMoves(problem, optimum, sites);
  const auto ordered_end = std::stable_partition(moves.begin(), moves.end(), [&](const Move& move) {
    return orders_.contains(get_order(move));
  });
  const std::span ordered_moves(moves.begin(), ordered_end);
  const std::span new_moves(ordered_end, moves.end());
  orders_.clear();
  for (const Move& move : ordered_moves) orders_.insert(get_order(move));

  SiteQuotas quotas = ComputeQuotas(problem, optimum, sites, ordered_moves);
  const double token_count = RefillTokens(sites.size());
  const auto previous_count = static_cast<double>(std::exchange(listener_count_, sites.size()));
  const bool is_surge =
      previous_count > 0 && static_cast<double>(sites.size()) - previous_count >
                                std::max(kMinSurgeGrowth * previous_count, kMinMoveCount);
  MoveSummary summary;
  for (const Move& move : new_moves) {
    const SiteIndex source = problem.listeners[move.listener].current_site;
    const SiteIndex target = std::exchange(sites[move.listener], source);
    if (quotas[target].inflow_count < 1) {
      summary.max_waiting_gains[target] = std::max(summary.max_waiting_gains[target], move.gain);
      continue;
    }
    if (quotas[source].relief_count < 1 && is_surge) continue;
    if (quotas[source].relief_count < 1 && move.gain < config_.min_urgent_gain) {
      ++summary.optional_count;
      if (used_token_count_ >= token_count) continue;
      ++used_token_count_;
    }
    sites[move.listener] = target;
    orders_.insert(get_order(move));
    --quotas[target].inflow_count;
    --quotas[source].relief_count;
  }
  return summary;
}

}  // namespace localemix
