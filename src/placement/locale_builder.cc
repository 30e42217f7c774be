#include "placement/locale_builder.h"

#include "placement/mixer_packing.h"

namespace localemix {
namespace {

// Capacities assume that under half of the listeners hear a voice. Encoding dominates the cost, so
// a region in which more do has this load for each of them.
constexpr float kActiveListenerLoad = 2;
// Idle listeners added to each region, so that one voice does not double the load of a small one.
constexpr float kActivityDamping = 30;

// The load of each region on each site, indexed by site first.
std::vector<std::vector<float>> GetRegionLoads(const PlacementProblem& problem,
                                               std::span<const Region> regions,
                                               const SitePlan& plan,
                                               std::span<const int> inherited_counts) {
  std::vector<std::vector<float>> loads(problem.GetSiteCount(), std::vector<float>(regions.size()));
  for (size_t region = 0; region < regions.size(); ++region) {
    if (regions[region].population == 0) continue;
    std::array<int, kMaxSites> listener_counts{};
    int active_count = 0;
    regions[region].VisitListeners([&](size_t index, const ProblemListener& listener) {
      ++listener_counts[plan.listener_sites[index]];
      active_count += static_cast<int>(listener.is_hearing_voice);
    });
    const auto population = static_cast<float>(regions[region].population);
    const float world_share = population / static_cast<float>(problem.listeners.size());
    const float listener_load =
        std::max(1.0F, kActiveListenerLoad * static_cast<float>(active_count) /
                           (population + kActivityDamping));
    for (size_t site = 0; site < loads.size(); ++site) {
      loads[site][region] =
          listener_load * (static_cast<float>(listener_counts[site]) +
                           world_share * static_cast<float>(inherited_counts[site]));
    }
  }
  return loads;
}

void AppendShards(std::span<const Shard> shards, SiteMask cohorts, Locale& locale) {
  for (const Shard& shard : shards) locale.shards.emplace_back(shard).cohorts = cohorts;
}

class SingleOwnerCounter {
 public:
  using SiteShards = std::vector<std::vector<std::vector<Shard>>>;  // By site and region.

  SingleOwnerCounter(const SitePlan& plan, const SiteShards& shards)
      : plan_(plan), shards_(shards) {}

  void CountLocale(const PopulatedLocale& locale, size_t region) {
    if (locale.listeners.empty()) return;
    const auto sites =
        std::span(plan_.listener_sites).subspan(locale.first_listener, locale.listeners.size());
    const bool has_one_site = std::equal(sites.begin() + 1, sites.end(), sites.begin());
    ++locale_count_;
    if (has_one_site && shards_[sites[0]][region].size() == 1) ++single_owner_count_;
  }
  double GetPercent() const {
    return locale_count_ == 0 ? 100 : 100.0 * single_owner_count_ / locale_count_;
  }

 private:
  const SitePlan& plan_;
  const SiteShards& shards_;
  int locale_count_ = 0;
  int single_owner_count_ = 0;
};

}  // namespace

BuiltLocales BuildLocales(const PlacementProblem& problem, std::span<const Region> regions,
                          const SitePlan& plan, std::span<const int> inherited_counts,
                          WorkerPool& workers) {
  const auto loads = GetRegionLoads(problem, regions, plan, inherited_counts);
  SingleOwnerCounter::SiteShards shards(problem.GetSiteCount());
  workers.RunTasks(shards.size(), [&](size_t site, size_t) {
    shards[site] = PackRegions(problem.cluster.sites[site], regions, loads[site]);
  });

  std::vector<Locale> locales;
  SingleOwnerCounter counter(plan, shards);
  for (size_t region = 0; region < regions.size(); ++region) {
    for (const PopulatedLocale& leaf : regions[region].leaves) {
      locales.push_back({leaf.id});
      for (size_t site = 0; site < shards.size(); ++site) {
        AppendShards(shards[site][region], plan.region_cohorts[region][site], locales.back());
      }
      if (plan.nested_locales.empty()) counter.CountLocale(leaf, region);
    }
  }
  for (const NestedLocale& nested : plan.nested_locales) {
    locales.push_back({nested.locale.id});
    AppendShards(shards[nested.site][nested.region], kAllSites, locales.back());
    counter.CountLocale(nested.locale, nested.region);
  }
  return {std::move(locales), counter.GetPercent()};
}

}  // namespace localemix
