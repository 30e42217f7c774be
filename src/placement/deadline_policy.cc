#include "placement/deadline_policy.h"

#include "placement/placer.h"

namespace localemix {
namespace {

// A move that the map has already ordered costs less, so that it is not withdrawn on noise.
constexpr float kOrderedMovePriceShare = 0.5F;
// Long enough for a free return to be committed and carried out.
constexpr Duration kReturnWindow = 4s;
// A listener returns even if that costs this share of the handover price.
constexpr float kReturnBonusShare = 0.1F;
// At this price of a site, those whom it turns away miss about half of their pairs.
constexpr double kMinContendedPrice = 0.5;
// A cohort changes its site only if that saves this share of its overrides, and this many.
constexpr float kMinSavedOverrideShare = 0.3F;
constexpr int kMinSavedOverrideCount = 24;

using SiteCounts = std::array<int, kMaxSites>;

std::vector<int> GetSiteLimits(const PlacementProblem& problem) {
  SiteCounts counts{};
  for (const ProblemListener& listener : problem.listeners) ++counts[listener.current_site];
  std::vector<int> limits = problem.cluster.GetSiteLimits(problem.listeners.size());
  // A limit is rounded and depends on the site's listeners, so moving one can raise it by one.
  for (size_t site = 0; site < limits.size(); ++site) {
    if (counts[site] == limits[site] + 1) ++limits[site];
  }
  return limits;
}

std::array<float, kMaxSites> ComputeBusyCosts(const DeadlineConfig& config,
                                              const LiveCluster& cluster) {
  std::array<float, kMaxSites> costs{};
  for (size_t site = 0; site < cluster.sites.size(); ++site) {
    const float excess = cluster.sites[site].utilization - config.min_busy_utilization;
    costs[site] = config.busy_site_cost * std::max(excess, 0.0F) /
                  (config.max_busy_utilization - config.min_busy_utilization);
  }
  return costs;
}

// `home_site` and `mapped_site` may be kNoSite, and so may the result if the cohort is empty.
SiteIndex ChooseCohortSite(const SiteCounts& counts, SiteIndex home_site, SiteIndex mapped_site) {
  const auto get_count = [&](SiteIndex site) { return site == kNoSite ? 0 : counts[site]; };
  const auto* most = std::max_element(counts.begin(), counts.end());
  if (get_count(home_site) == *most) return home_site;
  const int saved_count = *most - get_count(mapped_site);
  const bool is_worthwhile =
      saved_count >= kMinSavedOverrideCount &&
      static_cast<float>(saved_count) >= kMinSavedOverrideShare * static_cast<float>(*most);
  return is_worthwhile || mapped_site == kNoSite ? static_cast<SiteIndex>(most - counts.begin())
                                                 : mapped_site;
}

// Appends the region's entry of `plan.region_cohorts`, and its overrides.
void EncodeRegion(const PlacementProblem& problem, const Region& region, SitePlan& plan) {
  std::array<SiteCounts, kMaxSites> counts{};
  region.VisitListeners([&](size_t index, const ProblemListener& listener) {
    ++counts[ToInteger(listener.key.cohort)][plan.listener_sites[index]];
  });
  CohortSites sites = region.GetMappedSites(problem.cluster);
  SiteCohorts& cohorts = plan.region_cohorts.emplace_back();
  for (size_t cohort = 0; cohort < kMaxSites; ++cohort) {
    sites[cohort] =
        ChooseCohortSite(counts[cohort], problem.cluster.site_indices[cohort], sites[cohort]);
    if (sites[cohort] != kNoSite) cohorts[sites[cohort]] |= ToSiteMask(static_cast<SiteId>(cohort));
  }
  region.VisitListeners([&](size_t index, const ProblemListener& listener) {
    const SiteIndex site = plan.listener_sites[index];
    if (site == sites[ToInteger(listener.key.cohort)]) return;
    plan.overrides.push_back({listener.key.player_id, problem.cluster.sites[site].id});
  });
}

}  // namespace

bool DeadlinePolicy::MayReturn(const ProblemListener& listener) const {
  const uint64_t period = std::max<int64_t>(1, config_.return_interval / kSolveInterval);
  const uint64_t phase = (HashInteger(ToInteger(listener.key.player_id)) + solve_count_) % period;
  return phase < kReturnWindow / kSolveInterval && !listener.is_hearing_voice;
}

// Only the differences within a row matter, so a discount on one site is a price on all others.
void DeadlinePolicy::AddHandoverPrices(const PlacementProblem& problem, const Region& region) {
  const CohortSites cohort_sites = region.GetMappedSites(problem.cluster);
  const RecordTable<ListenerOverride>& overrides = problem.map.GetPlacement().GetOverrides();
  const std::array<float, kMaxSites> busy_costs = ComputeBusyCosts(config_, problem.cluster);
  region.VisitListeners([&](size_t index, const ProblemListener& listener) {
    const ListenerOverride* entry = overrides.FindRecord(listener.key.player_id);
    const SiteIndex mapped_site = entry != nullptr ? problem.cluster.GetSiteIndex(entry->site)
                                                   : cohort_sites[ToInteger(listener.key.cohort)];
    const std::span<float> costs = costs_[index];
    for (size_t site = 0; site < costs.size(); ++site) costs[site] += busy_costs[site];
    const SiteIndex best_site = FindCheapestSite(costs);
    const double best_price = prices_by_id_[ToInteger(problem.cluster.sites[best_site].id)];
    const float sunk_cost =
        std::min(costs[listener.current_site] - costs[best_site], static_cast<float>(best_price));
    costs[listener.current_site] -= handover_price_ + config_.sunk_cost_share * sunk_cost;
    if (listener.nearest_site != listener.current_site && MayReturn(listener)) {
      costs[listener.nearest_site] -= config_.handover_price * (1 + kReturnBonusShare);
    } else if (mapped_site != kNoSite && mapped_site != listener.current_site) {
      costs[mapped_site] -= handover_price_ * (1 - kOrderedMovePriceShare);
    }
  });
}

// The price is the Lagrange multiplier of the limit on moves.
void DeadlinePolicy::AdaptHandoverPrice(size_t listener_count, size_t move_count) {
  constexpr double kMaxStep = 0.2;
  constexpr double kMinMoveCount = 4;  // In each solve. Fewer would make the price noisy.
  const double max_count =
      std::max(kMinMoveCount, config_.target_move_rate * static_cast<double>(listener_count) /
                                  (1min / kSolveInterval));
  const double error = std::min(static_cast<double>(move_count) / max_count - 1, 1.0);
  handover_price_ =
      std::clamp(handover_price_ * static_cast<float>(1 + kMaxStep * error), config_.handover_price,
                 std::max(config_.handover_price, config_.max_handover_price));
}

std::optional<SiteId> DeadlinePolicy::ChooseStandbyHint(const PlacementProblem& problem,
                                                        size_t listener_index) const {
  if (problem.GetSiteCount() < 2) return std::nullopt;
  const ProblemListener& listener = problem.listeners[listener_index];
  const std::span<const float> costs = costs_[listener_index];
  const std::span<const int16_t> delays = problem.GetAccessDelays(listener_index);
  const int max_delay = ToCompactDelay(config_.max_failover_route) - delays[listener.current_site];
  const SiteIndex nearest_site = problem.FindNearestSite(listener_index, listener.current_site);
  float lowest_cost = costs[nearest_site] - handover_price_;
  std::optional<SiteId> hint;
  for (size_t site = 0; site < costs.size(); ++site) {
    const SiteId id = problem.cluster.sites[site].id;
    // A slow failover costs more than missing every pair, so only an inaudible speaker outweighs
    // it.
    const float cost = costs[site] + (delays[site] > max_delay ? 2.0F : 0) +
                       (id == listener.standby_hint ? 0 : handover_price_);
    if (site == listener.current_site || cost >= lowest_cost) continue;
    lowest_cost = cost;
    hint = id;
  }
  return hint;
}

SitePlan DeadlinePolicy::PlanSites(const PlacementProblem& problem, std::span<const Region> regions,
                                   std::span<const NeighborGrid> grids) {
  ++solve_count_;
  cost_model_.ComputeCosts(problem, grids, workers_, costs_);
  workers_.RunTasks(regions.size(),
                    [&](size_t index, size_t) { AddHandoverPrices(problem, regions[index]); });
  const std::vector<LiveSite>& sites = problem.cluster.sites;
  SitePrices prices{};
  for (size_t site = 0; site < sites.size(); ++site)
    prices[site] = prices_by_id_[ToInteger(sites[site].id)];
  const std::vector<int> limits = GetSiteLimits(problem);
  SitePlan plan{SolveTransportation(costs_, limits, workers_, prices)};
  const MoveSummary moves =
      move_limiter_.LimitMoves(problem, {costs_, prices, limits}, plan.listener_sites);
  AdaptHandoverPrice(problem.listeners.size(), moves.optional_count);
  for (size_t site = 0; site < sites.size(); ++site) {
    prices_by_id_[ToInteger(sites[site].id)] = prices[site];
    plan.contended_sites[site] = prices[site] + moves.max_waiting_gains[site] > kMinContendedPrice;
  }
  for (const Region& region : regions) EncodeRegion(problem, region, plan);
  for (size_t index = 0; index < problem.listeners.size(); ++index) {
    const ProblemListener& listener = problem.listeners[index];
    if (const auto hint = ChooseStandbyHint(problem, index); hint != listener.standby_hint)
      plan.standby_hints[listener.mixer].push_back({listener.key.player_id, hint});
  }
  return plan;
}

}  // namespace localemix
