#include "placement/placer.h"

#include <absl/container/flat_hash_set.h>

#include "placement/baseline_policies.h"
#include "placement/deadline_policy.h"
#include "placement/locale_builder.h"
#include "placement/site_load.h"
#include "placement/standby_planning.h"

namespace localemix {
namespace {

// Returns the change after which `table` holds exactly `records`.
template <typename Record>
TableChange<Record> DiffTable(const RecordTable<Record>& table, std::vector<Record> records) {
  TableChange<Record> change;
  absl::flat_hash_set<decltype(Record::id)> ids;
  ids.reserve(records.size());
  for (Record& record : records) {
    ids.insert(record.id);
    const Record* old_record = table.FindRecord(record.id);
    if (old_record == nullptr || *old_record != record)
      change.upserted.push_back(std::move(record));
  }
  for (const auto& [id, record] : table.GetRecords()) {
    if (!ids.contains(id)) change.removed.push_back(id);
  }
  std::sort(change.removed.begin(), change.removed.end());
  return change;
}

}  // namespace

class Placer::Impl {
 public:
  Impl(WorkerPool& workers, const DeadlineConfig& config)
      : workers_(workers), lookaheads_(config.lookaheads), deadline_policy_(config, workers) {}

  PlacementChange Solve(const LocaleMap& map, const PlacementInput& input) {
    LiveCluster cluster = capacity_tracker_.UpdateCluster(map, input);
    if (cluster.sites.empty()) return {};
    PlacementProblem problem(map, input, std::move(cluster), workers_);
    const std::vector<Region> regions = region_builder_.BuildRegions(problem);
    PredictNeighbors(problem, lookaheads_, workers_, grids_);
    const std::vector<RegionLoad> region_loads =
        EstimateRegionLoads(problem.cluster, regions, grids_.front(), workers_);
    const std::vector<SiteLoad> site_loads =
        MakeSiteLoads(problem, regions, region_loads, workers_);
    UpdateListenerCapacities(regions, region_loads, site_loads, workers_, problem);
    capacity_tracker_.SetListenerLoads(EstimateListenerLoads(regions, site_loads));

    SitePlan plan = PlanSites(problem, regions);
    StandbyReserve reserve = PlanStandbys(problem, plan, workers_);
    BuiltLocales built =
        BuildLocales(problem, regions, site_loads, plan, reserve.inherited_counts, workers_);
    single_owner_percent_ = built.single_owner_percent;
    standby_hints_ = std::move(plan.standby_hints);

    const PlacementMap& placement = map.GetPlacement();
    return {.locales = DiffTable(placement.GetLocales(), std::move(built.locales)),
            .overrides = DiffTable(placement.GetOverrides(), std::move(plan.overrides)),
            .standby_plans = DiffTable(placement.GetStandbyPlans(), std::move(reserve.plans))};
  }

  const MixerHints& GetStandbyHints() const { return standby_hints_; }
  double GetSingleOwnerLocalePercent() const { return single_owner_percent_; }

 private:
  SitePlan PlanSites(const PlacementProblem& problem, std::span<const Region> regions) {
    switch (problem.map.GetPolicy()) {
      case Policy::kMinSum:
        return PlanMinSum(problem, regions);
      case Policy::kNearest:
      case Policy::kNearestRouted:
        return PlanNearest(problem, regions);
      case Policy::kCentral:
        return PlanCentral(problem, regions);
      case Policy::kDeadline:
        break;
    }
    return deadline_policy_.PlanSites(problem, regions, grids_);
  }

  WorkerPool& workers_;
  std::vector<Lookahead> lookaheads_;
  std::vector<NeighborGrid> grids_;  // Kept between solves to avoid page faults.
  CapacityTracker capacity_tracker_;
  RegionBuilder region_builder_;
  DeadlinePolicy deadline_policy_;
  MixerHints standby_hints_;
  double single_owner_percent_ = 100;
};

Placer::Placer(WorkerPool& workers, const DeadlineConfig& config)
    : impl_(std::make_unique<Impl>(workers, config)) {}

Placer::~Placer() = default;

PlacementChange Placer::Solve(const LocaleMap& map, const PlacementInput& input) {
  return impl_->Solve(map, input);
}

const MixerHints& Placer::GetStandbyHints() const { return impl_->GetStandbyHints(); }

double Placer::GetSingleOwnerLocalePercent() const { return impl_->GetSingleOwnerLocalePercent(); }

}  // namespace localemix
