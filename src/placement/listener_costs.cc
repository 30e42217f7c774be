// The pragmas stop GCC from unrolling the loops over sites before it can vectorise them.

#include "placement/listener_costs.h"

#include "placement/parallel_loop.h"

namespace localemix {
namespace {

template <size_t LaneCount>
using DelayRow = std::array<int16_t, LaneCount>;

// The delays between live sites, through a third site where that is faster.
template <size_t LaneCount>
std::vector<DelayRow<LaneCount>> GetRelayedDelays(const PlacementProblem& problem) {
  std::vector<DelayRow<LaneCount>> delays(problem.GetSiteCount());
  for (size_t source = 0; source < delays.size(); ++source) {
    delays[source].fill(kUnreachable);
    for (size_t target = 0; target < delays.size(); ++target) {
      for (size_t relay = 0; relay < delays.size(); ++relay) {
        const auto delay = static_cast<int16_t>(problem.GetLinkDelay(source, relay) +
                                                problem.GetLinkDelay(relay, target));
        delays[source][target] = std::min(delays[source][target], delay);
      }
    }
  }
  return delays;
}

constexpr float kMaxStaleMargin = 2;  // Metres.

// Whether the pair's distance stays within the stale margin of the range for seconds.
bool StandsAtEdge(const PlacementProblem& problem, uint32_t listener, const Neighbor& speaker,
                  float range) {
  constexpr float kMaxRadialSpeed = 0.5F;  // Metres per second.
  if (std::abs(std::sqrt(speaker.squared_distance) - range) > kMaxStaleMargin) return false;
  const auto& first = problem.listeners[listener];
  const auto& second = problem.listeners[speaker.index];
  const Vector3 offset = first.key.position - second.key.position;
  return std::abs(GetLength(offset + first.velocity - second.velocity) - GetLength(offset)) <
         kMaxRadialSpeed;
}

// By how many metres a mixer shrinks the range for a player whose positions take `delay` to arrive.
float EstimateStaleMargin(int16_t delay) {
  constexpr Duration kPoseInterval = 25ms;
  constexpr float kSpeedLimit = 10;  // Metres per second. Reports do not include the token's.
  return kSpeedLimit *
         ToSeconds(std::max(FromCompactDelay(delay) + kPoseInterval - kMaxPositionAge, 0us));
}

Duration FindMedianOverhead(const PlacementProblem& problem) {
  std::vector<CompactDelay> overheads;
  for (const ProblemListener& listener : problem.listeners) {
    if (listener.overhead > 0) overheads.push_back(listener.overhead);
  }
  if (overheads.empty()) return kMinOverhead;
  const auto median = overheads.begin() + std::ssize(overheads) / 2;
  std::ranges::nth_element(overheads, median);
  return std::max(FromCompactDelay(*median), kMinOverhead);
}

}  // namespace

template <size_t LaneCount>
void ListenerCostModel::ComputeArrivalDelays(const PlacementProblem& problem, WorkerPool& workers) {
  const auto link_delays = GetRelayedDelays<LaneCount>(problem);
  arrival_delays_.resize(problem.listeners.size() * LaneCount);
  ForEachIndex(workers, problem.listeners.size(), [&](size_t index) {
    DelayRow<LaneCount> arrival;
    arrival.fill(kUnreachable);
    for (size_t ingress = 0; ingress < link_delays.size(); ++ingress) {
      const int16_t access = problem.GetAccessDelays(index)[ingress];
#pragma GCC unroll 1
      for (size_t site = 0; site < LaneCount; ++site) {
        arrival[site] =
            std::min(arrival[site], static_cast<int16_t>(access + link_delays[ingress][site]));
      }
    }
    std::copy(arrival.begin(), arrival.end(), &arrival_delays_[index * LaneCount]);
  });
}

template <size_t LaneCount>
float ListenerCostModel::AddPairCosts(const PlacementProblem& problem, uint32_t listener,
                                      std::span<const Neighbor> speakers, float weight,
                                      SiteCosts& costs) {
  const PairCostModel model(config_, unfair_weight_, overhead_);
  const SiteIndex current_site = problem.listeners[listener].current_site;
  const int16_t* downlink = problem.GetAccessDelays(listener).data();
  const float range = problem.map.GetWorldSettings().hearing_range;
  const bool has_few_neighbors = static_cast<float>(speakers.size()) <= config_.inaudible_weight;
  std::array<float, LaneCount> sums{};
  float speaker_weight_sum = 0;
  float unfair_sum = 0;
  for (const Neighbor& speaker : speakers) {
    const int16_t* arrival = &arrival_delays_[speaker.index * LaneCount];
    DelayRow<LaneCount> routes;
    int16_t best_route = INT16_MAX;
#pragma GCC unroll 1
    for (size_t site = 0; site < LaneCount; ++site) {
      routes[site] = static_cast<int16_t>(arrival[site] + downlink[site]);
      best_route = std::min(best_route, routes[site]);
    }
#pragma GCC unroll 1
    for (size_t site = 0; site < LaneCount; ++site) {
      sums[site] += speaker.weight * model.GetCost(routes[site], best_route);
    }
    if (has_few_neighbors && StandsAtEdge(problem, listener, speaker, range)) [[unlikely]] {
      for (size_t site = 0; site < LaneCount; ++site) {
        const float margin =
            EstimateStaleMargin(arrival[site]) + EstimateStaleMargin(downlink[site]);
        if (std::abs(std::sqrt(speaker.squared_distance) - range) < margin)
          sums[site] += config_.inaudible_weight;
      }
    }
    speaker_weight_sum += speaker.weight;
    if (model.IsUnfair(routes[current_site], best_route)) unfair_sum += speaker.weight;
  }
  const std::span<float> row = costs[listener];
  for (size_t site = 0; site < row.size(); ++site) row[site] += weight * sums[site];
  weight_sums_[listener] += weight * speaker_weight_sum;
  return unfair_sum / speaker_weight_sum;
}

template <size_t LaneCount>
void ListenerCostModel::SumPairCosts(const PlacementProblem& problem,
                                     std::span<const NeighborGrid> grids, WorkerPool& workers,
                                     SiteCosts& costs) {
  ComputeArrivalDelays<LaneCount>(problem, workers);
  for (size_t index = 0; index < grids.size(); ++index) {
    grids[index].VisitNeighbors(
        workers, [&](uint32_t listener, std::span<const Neighbor> speakers) {
          if (speakers.empty()) return;
          const float unfair_share = AddPairCosts<LaneCount>(
              problem, listener, speakers, config_.lookaheads[index].weight, costs);
          if (index == 0) unfair_shares_[listener] = unfair_share;
        });
  }
  ForEachIndex(workers, problem.listeners.size(), [&](uint32_t listener) {
    AddPairCosts<LaneCount>(problem, listener, std::array{Neighbor{listener}},
                            config_.virtual_speaker_weight, costs);
    for (float& cost : costs[listener]) cost /= weight_sums_[listener];
  });
}

void ListenerCostModel::ComputeCosts(const PlacementProblem& problem,
                                     std::span<const NeighborGrid> grids, WorkerPool& workers,
                                     SiteCosts& costs) {
  costs.ResetTable(problem.listeners.size(), problem.GetSiteCount());
  // Beyond this, no route of a marginally feasible pair would cost less than another.
  overhead_ = std::min(FindMedianOverhead(problem), kDelayBudget - config_.feasible_route);
  weight_sums_.assign(problem.listeners.size(), 0);
  unfair_shares_.assign(problem.listeners.size(), std::nullopt);
  if (problem.GetSiteCount() <= kMaxSites / 2) {
    SumPairCosts<kMaxSites / 2>(problem, grids, workers, costs);
  } else {
    SumPairCosts<kMaxSites>(problem, grids, workers, costs);
  }
  AdaptUnfairWeight();
}

// The weight is the Lagrange multiplier of the limit on unfair pairs.
void ListenerCostModel::AdaptUnfairWeight() {
  constexpr double kMaxStep = 0.15;
  double share_sum = 0;
  size_t listener_count = 0;
  for (const std::optional<float>& share : unfair_shares_) {
    share_sum += share.value_or(0);
    listener_count += share ? 1 : 0;
  }
  if (listener_count == 0) return;
  const double error =
      share_sum / static_cast<double>(listener_count) / config_.max_unfair_share - 1;
  unfair_weight_ =
      std::clamp(unfair_weight_ * static_cast<float>(1 + kMaxStep * std::min(error, 1.0)),
                 config_.min_unfair_weight, config_.max_unfair_weight);
}

}  // namespace localemix
