#include "benchmarks/placement/cluster_model.h"

#include <absl/container/flat_hash_set.h>

#include "protocol/cohort.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

// As in the mixer.
constexpr Duration kShardDwellTime = 2s;
constexpr Duration kSiteDwellTime = 4s;
constexpr int kMaxDelayNoise = ToCompactDelay(20ms);
constexpr Duration kMinTileStayTime = 5s;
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
      delay_noise_(config.delay_noise),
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
  for (const Member& member : map_.GetMembers()) mixers_.emplace_back(config.hosts, member);
  demands_.resize(mixers_.size() + 1);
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

size_t ClusterModel::AddVoice(std::span<const uint32_t> listeners) {
  absl::flat_hash_set<NodeId> mixer_ids;
  for (const uint32_t listener : listeners) {
    MixerDemand& demand = demands_[ToInteger(players_[listener].mixer)];
    demand.voice_count += mixer_ids.insert(players_[listener].mixer).second ? 1 : 0;
    ++demand.pair_count;
  }
  return mixer_ids.size();
}

void ClusterModel::UpdateMixers() {
  auto demands = std::exchange(demands_, std::vector<MixerDemand>(mixers_.size() + 1));
  for (const ModelPlayer& player : players_) ++demands[ToInteger(player.mixer)].listener_count;
  for (ReportedMixer& mixer : input_.mixers) {
    GetMixer(mixer.id).UpdateLoad(demands[ToInteger(mixer.id)]);
    mixer.report = GetMixer(mixer.id).GetReport();
  }
}

void ClusterModel::MeasureDelays(ModelPlayer& player) {
  constexpr double kMeasurementsPerStep = 0.05;
  if (player.reported_delays.delays.empty() ||
      (delay_noise_ > 0us && random_.DrawFraction() < kMeasurementsPerStep)) {
    player.reported_delays = player.site_delays;
    for (CompactDelay& delay : player.reported_delays.delays)
      delay += static_cast<CompactDelay>(ToCompactDelay(delay_noise_) * random_.DrawFraction());
  }
  const SiteDelays delays = RemoveDeadSites(player.reported_delays, live_sites_);
  player.cohort =
      player.mixer == kNoNode ? delays.FindNearestSite() : ChooseCohort(delays, player.cohort);
}

// Its owner in the nearest site with room, or else any mixer there.
NodeId ClusterModel::FindJoinMixer(const ModelPlayer& player) {
  SiteDelays delays = RemoveDeadSites(player.reported_delays, live_sites_);
  for (SiteId site = player.cohort; delays.GetDelay(site) != kUnreachable;
       delays.SetDelay(site, kUnreachable), site = delays.FindNearestSite()) {
    const NodeId owner = map_.FindSiteMixer(MakeKey(player), site);
    if (GetMixer(owner).GrantJoin()) return owner;
    for (const Member& member : map_.GetMembers()) {
      if (member.site == site && GetMixer(member.id).GrantJoin()) return member.id;
    }
  }
  return kNoNode;
}

ListenerKey ClusterModel::MakeKey(const ModelPlayer& player) const {
  return {player.trace->id, InstanceId{}, player.pose->position, player.cohort};
}

void ClusterModel::AdvanceTime(Duration time) {
  const bool commits = pending_change_.has_value();
  if (commits) {
    const MapDelta delta = map_.MakeDelta({.placement = *std::exchange(pending_change_, {})});
    counters_.delta_bytes += EncodeDelta(delta).size();
    LOCALEMIX_CHECK(map_.ApplyDelta(delta));
  }
  UpdateMixers();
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
  MeasureDelays(player);
  if (player.mixer != kNoNode) player.queue_delay = GetMixer(player.mixer).GetQueueDelay();
  if (player.mixer != kNoNode && (live_sites_ & ToSiteMask(player.site)) != 0)
    return FollowMap(time, player);

  if (player.mixer == kNoNode) {
    player.mixer = FindJoinMixer(player);
  } else {
    const auto standby_site = map_.FindStandbySite(
        player.trace->id, RemoveDeadSites(player.reported_delays, live_sites_), player.site);
    player.mixer = map_.FindSiteMixer(MakeKey(player), standby_site.value_or(player.cohort));
  }
  if (player.mixer == kNoNode) return player.pose.reset();
  player.site = map_.FindMember(player.mixer)->site;
  player.owned_key = MakeKey(player);
  player.off_owner_since.reset();
}

void ClusterModel::FollowMap(Duration time, ModelPlayer& player) {
  const ListenerKey key = MakeKey(player);
  const Assignment assignment = map_.FindAssignment(key);
  const Member* owner = map_.FindMember(assignment.owner);
  if (owner == nullptr || owner->id == player.mixer ||
      (live_sites_ & ToSiteMask(owner->site)) == 0) {
    player.owned_key = key;
    player.off_owner_since.reset();
    return;
  }
  if (!player.off_owner_since) player.off_owner_since = time;
  const PlacementMap& placement = map_.GetPlacement();
  const bool has_left =
      placement.FindLocale({}, key.position) != placement.FindLocale({}, player.owned_key.position);
  const bool is_passing =
      GetLocaleId({}, key.position + player.pose->velocity * ToSeconds(kMinTileStayTime),
                  kTileLevel) != GetLocaleId({}, key.position, kTileLevel);
  if (is_passing && owner->site == player.site) return;
  const bool interrupts_speech = owner->site != player.site && player.is_hearing_voice;
  const bool has_marginal_cohort = key.cohort != player.owned_key.cohort &&
                                   player.reported_delays.GetDelay(player.owned_key.cohort) <
                                       player.reported_delays.GetDelay(key.cohort) + kMaxDelayNoise;
  const bool dwells = (has_left || has_marginal_cohort) && !assignment.is_override;
  const Duration dwell_time = owner->site == player.site ? kShardDwellTime : kSiteDwellTime;
  // Attaching to the new mixer takes one step.
  const Duration wait =
      kStep + (dwells ? dwell_time : 0us) + (interrupts_speech ? kSilenceTimeout : Duration{});
  if (time < *player.off_owner_since + wait || !GetMixer(owner->id).GrantHandover()) return;

  if (interrupts_speech)
    player.handover_delay =
        FromCompactDelay(site_matrix_[ToInteger(player.site)].GetDelay(owner->site));
  ++counters_.handover_count;
  if (owner->site != player.site) ++counters_.site_change_count;
  if (owner->site == player.site && has_left) ++counters_.tile_change_count;
  player.owned_key = key;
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
                                .cohort = player.cohort,
                                .site_delays = RemoveDeadSites(player.reported_delays, live_sites_),
                                .is_hearing_voice = player.is_hearing_voice,
                                .overhead = ToCompactDelay(overhead_ + player.queue_delay)};
    input_.listeners.push_back({report, player.mixer, input_.now});
  }
  const auto start = std::chrono::steady_clock::now();
  pending_change_ = placer_.Solve(map_, input_);
  counters_.solve_times.push_back(
      std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start));
  if (!uses_overrides_) pending_change_->overrides = {};
}

}  // namespace localemix
