#include "mixer/control/capacity_manager.h"

#include <numeric>

#include "mixing/slot_budget.h"

namespace localemix {
namespace {

// Standbys move to free capacity, so every mixer keeps the largest site's share of its own free.
// A site with over half of the capacity could not be replaced without leaving most of it unused.
double ComputeFailoverShare(const std::array<double, kMaxSites>& site_capacities) {
  const double largest = std::ranges::max(site_capacities);
  const double total = std::reduce(site_capacities.begin(), site_capacities.end());
  return total > largest ? std::min(largest / total, 0.5) : 0;
}

}  // namespace

double ComputeMixerSpeed(std::span<const CoreLoad> loads) {
  double speed_sum = 0;
  double idle_share = 0;  // In cores.
  for (const CoreLoad& load : loads) {
    speed_sum += load.speed;
    if (load.speed >= 1) idle_share += std::max(1 - load.utilization, 0.0);
  }
  return std::min((speed_sum + idle_share) / static_cast<double>(loads.size()), 1.0);
}

double CapacityManager::AddSample(TimePoint now, const MixerWork& control_work) {
  const CoreMask active_cores = exchange_.GetActiveCores();
  CoreLoad sum{.modeled_utilization = control_sampler_.TakeUtilization(now, control_work)};
  double immovable_load = 0;  // The control's work, once its core has shed every listener.
  for (size_t core = 0; core < loads_.size(); ++core) {
    if ((active_cores & ToCoreMask(core)) == 0) loads_[core] = {};
    const CoreLoad& load = loads_[core];
    sum.utilization += load.utilization;
    sum.modeled_utilization += load.modeled_utilization;
    sum.listener_count += load.listener_count;
    if (load.listener_count == 0) immovable_load = std::max(immovable_load, load.utilization);
  }
  const auto core_count = static_cast<double>(loads_.size());
  const double utilization = std::max(sum.utilization / core_count, immovable_load);
  // Handshakes and a crowd's frames do not grow with the listeners, so only a full core counts.
  estimator_.AddSample(
      immovable_load >= kTargetUtilization ? utilization : sum.utilization / core_count,
      sum.listener_count, ComputeMixerSpeed(loads_));
  const int active_count = std::popcount(active_cores);
  fitness_.AddSample(sum.utilization / active_count, sum.modeled_utilization / active_count,
                     median_cost_scale_);
  return utilization;
}

std::vector<double> CapacityManager::ListUtilizations() const {
  std::vector<double> utilizations(loads_.size());
  std::ranges::transform(loads_, utilizations.begin(), &CoreLoad::utilization);
  return utilizations;
}

void CapacityManager::UpdateView(std::span<const Member> members, bool is_refusing,
                                 MixerView& view) {
  std::array<double, kMaxSites> site_capacities{};
  size_t site_mixer_count = 0;
  for (const Member& member : members) {
    if (member.role != MemberRole::kMixer) continue;
    site_capacities[ToInteger(member.site)] += member.capacity;
    site_mixer_count += member.site == view.self.site ? 1 : 0;
  }
  ReservationLedger& ledger = exchange_.GetLedger();
  const PeerCapacities::Summary peer_summary = peers_.SummarizePeers(members);
  median_cost_scale_ = peer_summary.median_cost_scale;
  // A slow host is relieved only if the other mixers have room for all of its listeners.
  const bool is_unfit = fitness_.IsUnfit() && peer_summary.free_count > ledger.CountReserved();
  const uint32_t max_capacity = std::min(view.self.capacity, calibrated_capacity_);
  ledger.SetLimits(
      {.capacity = is_unfit ? 0 : std::min(max_capacity, estimator_.GetCapacity()),
       .join_capacity =
           std::min(max_capacity, estimator_.IsAccurate() ? estimator_.GetCapacity() : UINT32_MAX),
       .failover_share = ComputeFailoverShare(site_capacities)});
  peers_.AdvertiseCapacity(view.self.id, members,
                           {.free_count = ledger.CountFree(),
                            .free_join_count = is_unfit ? 0 : ledger.CountFreeForJoins(),
                            .is_unfit = is_unfit,
                            .cost_scale = static_cast<float>(fitness_.GetCostScale())});

  view.peer_capacities = peers_.GetTable();
  view.site_mixer_count = std::max<size_t>(site_mixer_count, 1);
  view.needs_shedding = is_unfit || estimator_.IsSaturated();
  view.has_collapsed = is_unfit && estimator_.IsSaturated();
  view.state.is_unfit = is_unfit;
  view.state.is_overloaded = view.needs_shedding || is_refusing;
  view.state.is_full = view.state.backlog > 0us || ledger.CountFreeForJoins() == 0;
  view.state.measured_capacity = ledger.GetCapacity();
}

}  // namespace localemix
