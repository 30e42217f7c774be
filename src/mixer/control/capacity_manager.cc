#include "mixer/control/capacity_manager.h"

#include <numeric>

#include "mixing/slot_budget.h"

namespace localemix {
namespace {

// A starting mixer waits about 1 s for the advertisements of mixers that may be down.
constexpr size_t kMaxUpdatesWithoutAdvertisement = 10;
// After about a minute, listeners who were last known on unreachable mixers may have left.
constexpr size_t kMaxUpdatesWithUnreachableExcess = 600;
// A new listener who stays on an isolated mixer for about 3 s has found no better one.
constexpr size_t kMaxUpdatesUntilEvacuation = 30;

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
      sum.listener_count, ComputeMixerSpeed(loads_),
      sum.modeled_utilization > 0 ? sum.utilization / sum.modeled_utilization : 1);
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

uint32_t CapacityManager::UpdateIsolation(const MixerView& view) {
  ReservationLedger& ledger = exchange_.GetLedger();
  connected_update_count_ = view.is_isolation_suspected ? 0 : connected_update_count_ + 1;
  if (ledger.TakeNewEvacuation()) isolated_update_count_ = 0;
  const bool is_probing = ++isolated_update_count_ > kMaxUpdatesWithUnreachableExcess;
  probe_limit_ = std::min(is_probing ? probe_limit_ : UINT32_MAX, ledger.CountReserved() + 1);
  probe_update_count_ =
      is_probing && view.listener_count >= probe_limit_ ? probe_update_count_ + 1 : 0;
  if (connected_update_count_ > kMaxUpdatesWithoutAdvertisement ||
      probe_update_count_ > kMaxUpdatesUntilEvacuation) {
    isolated_update_count_ = 0;
    last_balances_.clear();
    ledger.ClearEvacuations();
  }
  return is_probing ? probe_limit_ : 0;
}

void CapacityManager::AddUnreachableExcess(std::vector<JoinBalance>& balances) {
  for (const JoinBalance& last : last_balances_) {
    if (last.balance < 0 &&
        std::ranges::count(balances, last.mixer_id, &JoinBalance::mixer_id) == 0)
      balances.push_back(last);
  }
  last_balances_ = balances;
}

void CapacityManager::UpdateView(UnixTime wall_time, std::span<const Member> members,
                                 bool is_refusing, MixerView& view) {
  std::array<double, kMaxSites> site_capacities{};
  std::array<double, kMaxSites> serving_capacities{};
  size_t site_mixer_count = 0;
  size_t mixer_count = 0;
  for (const Member& member : members) {
    if (member.role != MemberRole::kMixer) continue;
    const bool is_self = member.id == view.self.id;
    site_capacities[ToInteger(member.site)] += member.capacity;
    site_mixer_count += member.site == view.self.site ? 1 : 0;
    if (member.state == MemberState::kActive && (is_self || network_.IsReachable(member.id)))
      serving_capacities[ToInteger(member.site)] += member.capacity;
    ++mixer_count;
  }
  ReservationLedger& ledger = exchange_.GetLedger();
  PeerCapacities::Summary peer_summary = peers_.SummarizePeers(members);
  median_cost_scale_ = peer_summary.median_cost_scale;
  // A slow host is relieved only if the other mixers have room for all of its listeners.
  const bool is_unfit = fitness_.IsUnfit() && peer_summary.free_count > ledger.CountReserved();
  const uint32_t max_capacity = std::min(view.self.capacity, calibrated_capacity_);
  // The reserve covers a further site's loss, and also outlasts the return of a lost one.
  const double failover_share =
      std::max(ComputeFailoverShare(site_capacities), ComputeFailoverShare(serving_capacities));
  ReservationLedger::Limits limits{
      .capacity = is_unfit ? 0 : std::min(max_capacity, estimator_.GetCapacity()),
      .join_capacity = std::min(max_capacity, estimator_.GetJoinCapacity(failover_share)),
      .failover_share = failover_share};
  // The listeners of a draining or unfit mixer all need room elsewhere.
  const int64_t join_limit = is_unfit || view.state.is_draining ? 0 : limits.GetJoinLimit();
  const int64_t join_balance = join_limit - ledger.CountReserved();
  peer_summary.join_balances.push_back({view.self.id, join_balance});
  // A restarted mixer is empty, but the others may still serve its former listeners. A map
  // without locales has none.
  has_peer_balances_ |= view.map.GetPlacement().GetLocales().GetRecords().empty() ||
                        peer_summary.join_balances.size() >= mixer_count ||
                        ++update_count_ > kMaxUpdatesWithoutAdvertisement;
  const uint32_t reachable_count = ComputeWithheldCount(view.self.id, peer_summary.join_balances);
  limits.min_join_limit = static_cast<uint32_t>(
      std::clamp<int64_t>(join_limit - reachable_count, 0, UpdateIsolation(view)));
  AddUnreachableExcess(peer_summary.join_balances);
  const auto withheld_count = static_cast<uint32_t>(std::max<int64_t>(
      reachable_count, int64_t{ComputeWithheldCount(view.self.id, peer_summary.join_balances)} -
                           ledger.CountSurplusRemovals()));
  // Without room, a reservation that ends before the next update may be owed to an excess too.
  limits.withheld_count =
      has_peer_balances_ && withheld_count < join_balance ? withheld_count : UINT32_MAX;
  ledger.SetLimits(limits);
  // Holders withdraw their redirects to a mixer without room, so the reservations of those
  // handovers must not count as its load until they have completed.
  const auto free_count = static_cast<uint32_t>(
      limits.capacity - std::min<uint64_t>(limits.capacity, view.listener_count));
  peers_.AdvertiseCapacity(
      view.self.id, members,
      {.free_count = free_count,
       .free_join_count = is_unfit ? 0 : ledger.CountFreeForJoins(),
       .level = is_unfit ? OverloadLevel::kDegraded
                         : std::min(view.state.overload_level, OverloadLevel::kBacklogged),
       .cost_scale = static_cast<float>(fitness_.GetCostScale()),
       .join_balance = join_balance,
       .wall_time = wall_time});

  view.peer_capacities = peers_.GetTable();
  view.peer_wall_time = peer_summary.median_wall_time;
  view.site_mixer_count = std::max<size_t>(site_mixer_count, 1);
  view.needs_shedding = is_unfit || estimator_.IsSaturated();
  view.has_collapsed = is_unfit && estimator_.IsSaturated();
  view.state.is_unfit = is_unfit;
  view.state.is_overloaded = view.needs_shedding || is_refusing;
  view.state.is_full = view.state.backlog > 0us || ledger.CountFreeForJoins() == 0;
  view.state.measured_capacity = ledger.GetCapacity();
}

}  // namespace localemix
