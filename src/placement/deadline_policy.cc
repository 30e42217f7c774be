#include "placement/deadline_policy.h"

#include "placement/parallel_loop.h"
#include "placement/placer.h"
#include "placement/transportation.h"

namespace localemix {
namespace {

// A move that the map has already ordered costs less, so that it is not withdrawn on noise.
constexpr float kOrderedMovePriceShare = 0.5F;
// Long enough for a free return to be committed and carried out.
constexpr Duration kReturnWindow = 4s;
// A cohort changes its site only if that saves this share of its overrides, and this many.
constexpr float kMinSavedOverrideShare = 0.3F;
constexpr int kMinSavedOverrideCount = 24;

using SiteCounts = std::array<int, kMaxSites>;

// The site of each cohort in the map, by SiteId. The default is the cohort's own site.
std::array<SiteIndex, kMaxSites> GetMappedSites(const PlacementProblem& problem,
                                                const Region& region) {
  std::array<SiteIndex, kMaxSites> sites{};
  std::copy_n(problem.cluster.site_indices.begin(), kMaxSites, sites.begin());
  for (const Shard& shard : region.mapped_shards) {
    const SiteIndex site = problem.cluster.GetSiteIndex(shard.site);
    for (size_t cohort = 0; cohort < kMaxSites && site != kNoSite; ++cohort) {
      if ((shard.cohorts >> cohort & 1) != 0) sites[cohort] = site;
    }
  }
  return sites;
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
  std::array<SiteIndex, kMaxSites> sites = GetMappedSites(problem, region);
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

// Only the differences within a row matter, so a discount on one site is a price on all others.
void DeadlinePolicy::AddHandoverPrices(const ProblemListener& listener,
                                       std::span<float> costs) const {
  const uint64_t period = std::max<int64_t>(1, config_.return_interval / kSolveInterval);
  const uint64_t phase = (HashInteger(ToInteger(listener.key.player_id)) + solve_count_) % period;
  const bool may_return = phase < kReturnWindow / kSolveInterval && !listener.is_hearing_voice;
  costs[listener.current_site] -= config_.handover_price;
  if (may_return && listener.nearest_site != listener.current_site) {
    costs[listener.nearest_site] -= config_.handover_price;
  } else if (listener.mapped_site != kNoSite && listener.mapped_site != listener.current_site) {
    costs[listener.mapped_site] -= config_.handover_price * (1 - kOrderedMovePriceShare);
  }
}

SitePlan DeadlinePolicy::PlanSites(const PlacementProblem& problem,
                                   std::span<const Region> regions) {
  ++solve_count_;
  cost_model_.ComputeCosts(problem, workers_, costs_);
  ForEachIndex(workers_, problem.listeners.size(),
               [&](size_t index) { AddHandoverPrices(problem.listeners[index], costs_[index]); });
  SitePlan plan{
      SolveTransportation(costs_, problem.cluster.GetSiteLimits(problem.listeners.size()))};
  for (const Region& region : regions) EncodeRegion(problem, region, plan);
  return plan;
}

}  // namespace localemix
