#include "placement/locale_builder.h"

#include "placement/mixer_packing.h"

namespace localemix {
namespace {

// Adds each site's planned listeners, and its failover reserve. Those who are to leave count too,
// because their handovers may wait 10 s for silence.
void AddPlannedListeners(std::span<const Region> regions, const SitePlan& plan,
                         std::span<const int> inherited_counts, std::span<SiteLoad> site_loads) {
  for (size_t region = 0; region < regions.size(); ++region) {
    std::array<float, kMaxSites> planned_counts{};
    std::array<float, kMaxSites> current_counts{};
    regions[region].VisitListeners([&](size_t index, const ProblemListener& listener) {
      ++planned_counts[plan.listener_sites[index]];
      ++current_counts[listener.current_site];
    });
    for (size_t site = 0; site < site_loads.size(); ++site)
      site_loads[site].AddListeners(region, std::max(planned_counts[site], current_counts[site]));
  }
  for (size_t site = 0; site < site_loads.size(); ++site)
    site_loads[site].AddAverageListeners(regions, static_cast<float>(inherited_counts[site]));
}

void AppendShards(std::span<const Shard> shards, SiteMask cohorts, Locale& locale) {
  for (const Shard& shard : shards) locale.shards.emplace_back(shard).cohorts = cohorts;
}

class SingleOwnerCounter {
 public:
  SingleOwnerCounter(const SitePlan& plan, std::span<const SitePacking> packings)
      : plan_(plan), packings_(packings) {}

  void CountLocale(const PopulatedLocale& locale, size_t region) {
    if (locale.listeners.empty()) return;
    const auto sites =
        std::span(plan_.listener_sites).subspan(locale.first_listener, locale.listeners.size());
    const bool has_one_site = std::equal(sites.begin() + 1, sites.end(), sites.begin());
    ++locale_count_;
    if (has_one_site && packings_[sites[0]].region_shards[region].size() == 1)
      ++single_owner_count_;
  }
  double GetPercent() const {
    return locale_count_ == 0 ? 100 : 100.0 * single_owner_count_ / locale_count_;
  }

 private:
  const SitePlan& plan_;
  std::span<const SitePacking> packings_;
  int locale_count_ = 0;
  int single_owner_count_ = 0;
};

}  // namespace

BuiltLocales BuildLocales(const PlacementProblem& problem, std::span<const Region> regions,
                          std::vector<SiteLoad> site_loads, const SitePlan& plan,
                          std::span<const int> inherited_counts, WorkerPool& workers) {
  AddPlannedListeners(regions, plan, inherited_counts, site_loads);
  std::vector<SitePacking> packings(problem.GetSiteCount());
  workers.RunTasks(packings.size(), [&](size_t site, size_t) {
    packings[site] =
        PackRegions(problem.cluster.sites[site], regions, site_loads[site],
                    problem.map.GetSiteMixers(), static_cast<float>(inherited_counts[site]));
  });

  std::vector<Locale> locales;
  SingleOwnerCounter counter(plan, packings);
  for (size_t region = 0; region < regions.size(); ++region) {
    for (const PopulatedLocale& leaf : regions[region].leaves) {
      locales.push_back({leaf.id});
      for (size_t site = 0; site < packings.size(); ++site) {
        AppendShards(packings[site].region_shards[region], plan.region_cohorts[region][site],
                     locales.back());
      }
      if (plan.nested_locales.empty()) counter.CountLocale(leaf, region);
    }
  }
  for (const NestedLocale& nested : plan.nested_locales) {
    locales.push_back({nested.locale.id});
    AppendShards(packings[nested.site].region_shards[nested.region], kAllSites, locales.back());
    counter.CountLocale(nested.locale, nested.region);
  }
  return {std::move(locales), counter.GetPercent()};
}

}  // namespace localemix
