#include "benchmarks/placement/cluster_model.h"

#include "workload/trace_lookup.h"

namespace localemix {
namespace {

// As in the mixer.
constexpr Duration kShardDwellTime = 2s;
constexpr Duration kSilenceTimeout = 10s;

SiteDelays GetSiteDelays(const LatencyMatrix& matrix, std::span<const size_t> site_cities,
                         size_t city, Duration access_delay) {
  SiteDelays delays;
  for (const size_t site_city : site_cities)
    delays.delays.push_back(ToCompactDelay(access_delay + matrix.GetDelay(city, site_city)));
  return delays;
}

SiteDelays RemoveDeadSites(SiteDelays delays, SiteMask live_sites) {
  for (size_t site = 0; site < delays.delays.size(); ++site) {
    if ((live_sites >> site & 1) == 0) delays.delays[site] = kUnreachable;
  }
  return delays;
}

}  // namespace

ClusterModel::ClusterModel(const ClusterModelConfig& config, const Trace& trace,
                           const LatencyMatrix& matrix, WorkerPool& workers)
    : uses_overrides_(config.uses_overrides),
      overhead_(config.overhead),
      placer_(workers, config.deadline) {
  std::vector<size_t> site_cities;
  site_cities.reserve(config.site_names.size());
  for (const std::string& name : config.site_names)
    site_cities.push_back(matrix.FindCityIndex(name).value());

  MapChange change{.policy = config.policy};
  for (size_t index = 0; index < site_cities.size() * config.mixers_per_site; ++index) {
    change.members.upserted.push_back({.id = static_cast<NodeId>(index + 1),
                                       .site = static_cast<SiteId>(index / config.mixers_per_site),
                                       .capacity = config.mixer_capacity});
  }
  LOCALEMIX_CHECK(map_.ApplyDelta(map_.MakeDelta(std::move(change))));
  for (size_t site = 0; site < site_cities.size(); ++site) {
    site_matrix_[site] = GetSiteDelays(matrix, site_cities, site_cities[site], {});
    SetSiteAlive(static_cast<SiteId>(site), true);
  }
  for (const TracePlayer& player : trace.players) {
    const size_t city = matrix.FindCityIndex(player.city).value();
    players_.push_back(
        {&player, GetSiteDelays(matrix, site_cities, city, player.access_delay + player.jitter)});
  }
}

void ClusterModel::SetSiteAlive(SiteId site, bool is_alive) {
  live_sites_ = is_alive ? live_sites_ | ToSiteMask(site) : live_sites_ & ~ToSiteMask(site);
  for (size_t source = 0; source < kMaxSites; ++source) {
    input_.site_matrix[source] = RemoveDeadSites(site_matrix_[source], live_sites_);
  }
  input_.mixers.clear();
  for (const Member& member : map_.GetMembers()) {
    if ((live_sites_ & ToSiteMask(member.site)) != 0) input_.mixers.push_back({member.id});
  }
}

SiteId ClusterModel::FindNearestLiveSite(const ModelPlayer& player) const {
  return RemoveDeadSites(player.site_delays, live_sites_).FindNearestSite();
}

ListenerKey ClusterModel::MakeKey(const ModelPlayer& player) const {
  return {player.trace->id, InstanceId{}, player.pose->position, FindNearestLiveSite(player)};
}

void ClusterModel::AdvanceTime(Duration time) {
  const bool commits = pending_change_.has_value();
  if (commits) {
    const MapDelta delta = map_.MakeDelta({.placement = *std::exchange(pending_change_, {})});
    counters_.delta_bytes += EncodeDelta(delta).size();
    LOCALEMIX_CHECK(map_.ApplyDelta(delta));
  }
  for (ModelPlayer& player : players_) UpdatePlayer(time, player);
  if (!commits) RunSolver(time);
}

void ClusterModel::UpdatePlayer(Duration time, ModelPlayer& player) {
  player.handover_delay = {};
  player.pose = FindPose(*player.trace, std::max(time, Duration{}));
  if (!player.pose) {
    player.mixer = kNoNode;
    return;
  }
  if (time < Duration{}) player.pose->velocity = {};
  if (player.mixer != kNoNode && (live_sites_ & ToSiteMask(player.site)) != 0)
    return FollowMap(time, player);

  // A join or a failover.
  const ListenerKey key = MakeKey(player);
  const auto standby_site =
      player.mixer != kNoNode
          ? map_.FindStandbySite(key.player_id, RemoveDeadSites(player.site_delays, live_sites_),
                                 player.site)
          : std::nullopt;
  player.site = standby_site.value_or(key.cohort);
  player.mixer = map_.FindSiteMixer(key, player.site);
  player.off_owner_since.reset();
}

void ClusterModel::FollowMap(Duration time, ModelPlayer& player) {
  const Assignment assignment = map_.FindAssignment(MakeKey(player));
  const Member* owner = map_.FindMember(assignment.owner);
  if (owner == nullptr || owner->id == player.mixer ||
      (live_sites_ & ToSiteMask(owner->site)) == 0) {
    player.off_owner_since.reset();
    return;
  }
  if (!player.off_owner_since) player.off_owner_since = time;
  const bool interrupts_speech = owner->site != player.site && player.is_hearing_voice;
  // Attaching to the new mixer takes one step.
  const Duration wait = kStep + (assignment.is_override ? Duration{} : kShardDwellTime) +
                        (interrupts_speech ? kSilenceTimeout : Duration{});
  if (time < *player.off_owner_since + wait) return;

  if (interrupts_speech)
    player.handover_delay =
        FromCompactDelay(site_matrix_[ToInteger(player.site)].GetDelay(owner->site));
  ++counters_.handover_count;
  if (owner->site != player.site) ++counters_.site_change_count;
  player.mixer = owner->id;
  player.site = owner->site;
  player.off_owner_since.reset();
}

void ClusterModel::RunSolver(Duration time) {
  input_.now = TimePoint{time};
  input_.listeners.clear();
  for (const ModelPlayer& player : players_) {
    if (!player.pose) continue;
    const ListenerReport report{.player_id = player.trace->id,
                                .position = player.pose->position,
                                .velocity = player.pose->velocity,
                                .cohort = FindNearestLiveSite(player),
                                .site_delays = RemoveDeadSites(player.site_delays, live_sites_),
                                .is_hearing_voice = player.is_hearing_voice,
                                .overhead = ToCompactDelay(overhead_)};
    input_.listeners.push_back({report, player.mixer, input_.now});
  }
  const auto start = std::chrono::steady_clock::now();
  pending_change_ = placer_.Solve(map_, input_);
  counters_.solve_times.push_back(
      std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start));
  if (!uses_overrides_) pending_change_->overrides = {};
}

}  // namespace localemix
