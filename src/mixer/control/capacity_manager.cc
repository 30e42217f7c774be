#include "mixer/control/capacity_manager.h"

#include <cmath>
#include <numeric>

#include "placement/load_model.h"

namespace localemix {
namespace {

// A starting mixer waits about 1 s for the advertisements of mixers that may be down.
constexpr size_t kMaxUpdatesWithoutAdvertisement = 10;
// After about a minute, listeners who were last known on unreachable mixers may have left.
constexpr size_t kMaxUpdatesWithUnreachableExcess = 600;
// A new listener who stays on an isolated mixer for about 3 s has found no better one.
constexpr size_t kMaxUpdatesUntilEvacuation = 30;
// The redirects and evacuations that may start in each update: this share of the capacity, so that
// a full mixer needs two seconds to empty, but at least this many.
constexpr double kMoveShare = 0.05;
constexpr uint32_t kMinMoveQuota = 16;
// The same while most mixers are saturated, as a share of the listeners.
constexpr double kShortageMoveShare = 0.03;
constexpr double kLateShareWeight = 0.02;    // Of each sample.
constexpr double kMaxSampleLateShare = 0.4;  // So that one long stall makes no mixer late.
constexpr double kMinCostScale = 1e-6;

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

CapacityManager::CapacityManager(double host_speed, CoreExchange& exchange, PeerNetwork& network)
    : exchange_(exchange),
      network_(network),
      host_speed_(host_speed),
      loads_(exchange.GetCoreCount()),
      estimator_(exchange.GetCoreCount(), GetModeledCapacity(exchange.GetCoreCount())),
      peers_(network) {}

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
    sum.late_share += load.late_share;
    sum.level = std::max(sum.level, load.level);
    if (load.listener_count == 0) immovable_load = std::max(immovable_load, load.utilization);
  }
  const auto core_count = static_cast<double>(loads_.size());
  const double utilization = std::max(sum.utilization / core_count, immovable_load);
  // Handshakes and a crowd's frames do not grow with the listeners, so only a full core counts.
  const LoadSample sample{
      .utilization =
          immovable_load >= kTargetUtilization ? utilization : sum.utilization / core_count,
      .listener_count = static_cast<uint32_t>(sum.listener_count),
      .speed = ComputeMixerSpeed(loads_),
      .cost_scale = sum.modeled_utilization > 0
                        ? std::max(sum.utilization / sum.modeled_utilization, kMinCostScale)
                        : 1,
      .active_utilization = sum.utilization / std::popcount(active_cores),
      .late_share = sum.late_share / std::popcount(active_cores),
      .core_level = sum.level};
  late_share_ =
      std::lerp(late_share_, std::min(sample.late_share, kMaxSampleLateShare), kLateShareWeight);
  overload_.AddLoadSample(sample);
  estimator_.AddSample(sample, overload_.GetShortage());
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

void CapacityManager::UpdateLevel(TimePoint now, const MixerCounters& totals,
                                  const PeerCapacities::Summary& peers, MixerView& view) {
  Duration queue_delay{};
  ForEachCore(exchange_.GetActiveCores(), [&](CoreIndex core) {
    queue_delay = std::max<Duration>(queue_delay, exchange_.GetProgress(core).queue_delay);
  });
  PeerLoad peer_load = peers.load;
  peer_load.has_room_for_all_listeners = peers.free_count > exchange_.GetLedger().CountReserved();
  overload_.AddPacketCounts(now, {totals.received_client_packets, totals.uplink_gaps},
                            {network_.GetCounters().received_packets, network_.GetGapCount()});
  overload_.AddLinkQueueDelay(now, network_.FindSharedQueueDelay());
  overload_.UpdateLevel(now, queue_delay, peer_load);
  view.state.receive_queue_delay = queue_delay;
  view.state.overload_level = overload_.GetLevel();
  view.state.has_link_queue = overload_.HasLinkQueue(now);
  view.state.shed_frame_count = overload_.GetShedCount();
  view.advertised_level = overload_.GetAdvertisedLevel();
}

double CapacityManager::ComputeReserveShare(std::span<const Member> members, NodeId own_id) const {
  std::array<double, kMaxSites> site_capacities{};
  std::array<double, kMaxSites> serving_capacities{};
  for (const Member& member : members) {
    if (member.role != MemberRole::kMixer) continue;
    site_capacities[ToInteger(member.site)] += member.capacity;
    if (member.state == MemberState::kActive &&
        (member.id == own_id || network_.IsReachable(member.id)))
      serving_capacities[ToInteger(member.site)] += member.capacity;
  }
  // The reserve covers a further site's loss, and also outlasts the return of a lost one.
  return std::max(ComputeFailoverShare(site_capacities), ComputeFailoverShare(serving_capacities));
}

void CapacityManager::WithholdExcess(const MixerView& view, size_t mixer_count,
                                     std::vector<JoinBalance> balances,
                                     ReservationLedger::Limits& limits) {
  const int64_t join_balance = balances.back().balance;
  // A restarted mixer is empty, but the others may still serve its former listeners. A map
  // without locales has none.
  has_peer_balances_ |= view.map.GetPlacement().GetLocales().GetRecords().empty() ||
                        balances.size() >= mixer_count ||
                        ++update_count_ > kMaxUpdatesWithoutAdvertisement;
  const uint32_t reachable_count = ComputeWithheldCount(view.self.id, balances);
  limits.min_join_limit = static_cast<uint32_t>(std::clamp<int64_t>(
      int64_t{limits.GetJoinLimit()} - reachable_count, 0, UpdateIsolation(view)));
  AddUnreachableExcess(balances);
  const auto withheld_count = static_cast<uint32_t>(
      std::max<int64_t>(reachable_count, int64_t{ComputeWithheldCount(view.self.id, balances)} -
                                             exchange_.GetLedger().CountSurplusRemovals()));
  // Without room, a reservation that ends before the next update may be owed to an excess too.
  limits.withheld_count =
      has_peer_balances_ && withheld_count < join_balance ? withheld_count : UINT32_MAX;
}

void CapacityManager::UpdateView(const MixerClock& clock, std::span<const Member> members,
                                 const MixerCounters& totals,
                                 std::span<AttachmentRecord* const> records, MixerView& view) {
  ReservationLedger& ledger = exchange_.GetLedger();
  PeerCapacities::Summary peer_summary = peers_.SummarizePeers(members);
  UpdateLevel(clock.now, totals, peer_summary, view);
  const bool is_degraded = view.advertised_level >= OverloadLevel::kDegraded;
  const bool is_cluster_wide = overload_.GetShortage() == Shortage::kClusterWide;
  move_credit_ +=
      kShortageMoveShare * static_cast<double>(view.listener_count) - std::floor(move_credit_);

  const auto [max_capacity, crowd_capacity] =
      ComputeCapacityLimits(view.self.capacity, loads_.size(), host_speed_);
  const uint32_t listener_limit = std::min(max_capacity, overload_.GetListenerLimit());
  ReservationLedger::Limits limits{
      .failover_share = ComputeReserveShare(members, view.self.id),
      .move_quota = is_cluster_wide
                        ? static_cast<uint32_t>(move_credit_)
                        : std::max(static_cast<uint32_t>(kMoveShare * max_capacity), kMinMoveQuota),
      .allows_shedding = overload_.AllowsShedding(),
      .is_shortage_cluster_wide = is_cluster_wide};
  if (!is_degraded)
    limits.capacity =
        std::min(is_cluster_wide ? max_capacity : listener_limit, estimator_.GetCapacity());
  // The listeners of a draining or degraded mixer all need room elsewhere.
  if (!is_degraded && !view.state.is_draining)
    limits.join_capacity =
        std::min(listener_limit, estimator_.GetJoinCapacity(limits.failover_share));
  // A measured shortage closes only its own mixer. As an excess, it would close idle ones too.
  const ReservationLedger::Limits nominal_limits{
      .join_capacity = limits.join_capacity > 0 ? max_capacity : 0,
      .failover_share = limits.failover_share};
  const int64_t join_balance = std::max(
      int64_t{limits.GetJoinLimit()} - ledger.CountReserved(),
      std::min<int64_t>(int64_t{nominal_limits.GetJoinLimit()} - ledger.CountReserved(), 0));
  peer_summary.join_balances.push_back({view.self.id, join_balance});
  WithholdExcess(view, std::ranges::count(members, MemberRole::kMixer, &Member::role),
                 std::move(peer_summary.join_balances), limits);
  ledger.SetLimits(limits);
  crowds_.UpdateRegions(clock.now, records, ledger.CountReserved(), crowd_capacity);

  // Holders withdraw their redirects to a mixer without room, so the reservations of those
  // handovers must not count as its load until they have completed.
  const auto free_count = static_cast<uint32_t>(
      limits.capacity - std::min<uint64_t>(limits.capacity, view.listener_count));
  peers_.AdvertiseCapacity(view.self.id, members,
                           {.free_count = free_count,
                            .free_join_count = ledger.CountFreeForJoins(),
                            .level = view.advertised_level,
                            .cost_scale = static_cast<float>(overload_.GetCostScale()),
                            .join_balance = join_balance,
                            .wall_time = clock.GetUnixTime(),
                            .listener_count = static_cast<uint32_t>(view.listener_count)});

  view.peer_capacities = peers_.GetTable();
  view.peer_wall_time = peer_summary.median_wall_time;
  view.site_mixer_count =
      std::max<size_t>(std::ranges::count_if(members,
                                             [&](const Member& member) {
                                               return member.role == MemberRole::kMixer &&
                                                      member.site == view.self.site;
                                             }),
                       1);
  view.full_crowd_regions = crowds_.GetFullRegions();
  view.state.is_full = ledger.CountFreeForJoins() == 0;
  // A cluster-wide shortage that lasts is no storm, and placement must use the room that remains.
  view.state.measured_capacity =
      is_cluster_wide ? std::min({limits.capacity, listener_limit, estimator_.GetPresentCapacity()})
                      : limits.capacity;
  view.state.late_share = static_cast<float>(late_share_);
  view.state.crowd_capacity = crowd_capacity;
}

}  // namespace localemix
