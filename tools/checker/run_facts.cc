#include "checker/run_facts.h"

#include <set>

#include "checker/audibility.h"
#include "checker/thresholds.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

PlayerFacts DescribePlayer(const RunSetup& setup, const TracePlayer& player) {
  PlayerFacts facts{.trace = &player, .is_checked = setup.IsChecked(player.id)};
  facts.route_end = {setup.matrix->FindCityIndex(player.city).value(),
                     player.access_delay + player.GetJitterBound()};
  facts.history.id = player.id;
  for (const Waypoint& waypoint : player.waypoints) {
    if (waypoint.time > setup.end_time) break;
    if (waypoint.kind == MoveKind::kJoin) facts.sessions.push_back({waypoint.time, setup.end_time});
    if (waypoint.kind == MoveKind::kLeave) facts.sessions.back().end = waypoint.time;
    if (waypoint.kind == MoveKind::kTeleport) facts.teleport_times.push_back(waypoint.time);
  }
  for (const Interval session : facts.sessions) facts.join_times.push_back(session.start);
  return facts;
}

void ApplyJoinRefusals(PlayerFacts& player) {
  // The players of time 0 connect while placement settles.
  const auto get_first_attempt = [](Duration time) { return time == 0s ? -kUnboundedTime : time; };
  const std::vector<JoinRefusal>& refusals = player.history.join_refusals;
  for (uint32_t index = 0; index < player.sessions.size(); ++index) {
    Interval& session = player.sessions[index];
    const Duration admission_time =
        std::min(player.history.FindFirstOutput(index + 1), session.end);
    const auto refusal = std::ranges::lower_bound(refusals, get_first_attempt(session.start), {},
                                                  &JoinRefusal::time);
    if (refusal == refusals.end() || refusal->time >= admission_time) continue;
    // A join that had neither voice nor a refusal for longer has a gap.
    if (refusal->time > session.start + thresholds::kMaxGap) continue;
    player.refused_times.push_back({refusal->time, admission_time});
    session.start = std::max(session.start, admission_time);
  }
}

Interval GetSecondInterval(size_t second) {
  const Duration start = std::chrono::seconds(second);
  return {start, start + 1s};
}

}  // namespace

Duration PlayerFacts::GetOnlineTime() const {
  Duration online_time{};
  for (const Interval session : sessions) online_time += session.GetLength();
  return online_time;
}

const Interval* PlayerFacts::FindLatestSession(Duration time) const {
  const auto next = std::ranges::upper_bound(sessions, time, {}, &Interval::start);
  return next == sessions.begin() ? nullptr : &*std::prev(next);
}

bool PlayerFacts::IsInFailoverGap(Duration capture_time) const {
  const Interval window{capture_time - thresholds::kMaxGap,
                        capture_time + thresholds::kFailoverLookBack};
  return !FindTimes(holder_fault_times, window).empty();
}

RunFacts::RunFacts(const RunSetup& setup, const RunEvidence& evidence,
                   std::vector<PlayerHistory> histories)
    : setup_(setup),
      evidence_(evidence),
      faults_(BuildFaultSpans(evidence.faults)),
      server_drops_(evidence.server_drops),
      speaker_grids_(setup.end_time / 1s + 1) {
  players_.reserve(setup.trace->players.size());
  for (const TracePlayer& player : setup.trace->players) {
    players_.push_back(DescribePlayer(setup, player));
  }
  for (PlayerHistory& history : histories) {
    const size_t index = FindPlayerIndex(*setup.trace, history.id).value();
    players_[index].history = std::move(history);
    std::ranges::stable_sort(players_[index].history.join_refusals, {}, &JoinRefusal::time);
    ApplyJoinRefusals(players_[index]);
    FindHolderFaults(players_[index]);
    IndexSpeaker(index);
  }
  BuildNetworks();
  std::ranges::sort(server_drops_, {}, &ServerDrop::time);
}

void RunFacts::BuildNetworks() {
  std::set<Duration> change_times = {-kUnboundedTime};
  for (const FaultSpan& span : faults_) change_times.insert({span.times.start, span.times.end});
  change_times.erase(kUnboundedTime);
  for (const Duration time : change_times) networks_.emplace_back(setup_, faults_, time);
}

IntervalList RunFacts::FindOutageTimes(const PlayerFacts& player) const {
  IntervalList times;
  for (auto network = networks_.begin(); network != networks_.end(); ++network) {
    if (network->CanReachMixer(player.route_end)) continue;
    const auto next = std::next(network);
    AppendInterval(times, {network->GetStartTime(),
                           next == networks_.end() ? kUnboundedTime : next->GetStartTime()});
  }
  return times;
}

std::span<const ServerDrop> RunFacts::FindServerDrops(Interval interval) const {
  const auto first = std::ranges::lower_bound(server_drops_, interval.start, {}, &ServerDrop::time);
  return {first, std::ranges::upper_bound(first, server_drops_.end(), interval.end, {},
                                          &ServerDrop::time)};
}

bool RunFacts::IsOverloaded(NodeId mixer_id, Interval interval) const {
  interval.start -= thresholds::kMaxGap;
  return std::ranges::any_of(evidence_.overloads, [&](const MixerOverload& overload) {
    return overload.mixer_id == mixer_id && interval.Overlaps({overload.start, overload.end});
  });
}

void RunFacts::IndexSpeaker(uint32_t player_index) {
  const PlayerFacts& player = players_[player_index];
  for (const TraceTargets& targets : player.trace->targets) {
    for (const uint64_t channel_id : targets.channel_ids) {
      std::vector<PlayerId>& ids = channel_speakers_[channel_id];
      if (ids.empty() || ids.back() != player.GetId()) ids.push_back(player.GetId());
    }
  }
  size_t second = 0;
  for (const CaptureRun& spurt : player.history.spurts) {
    second = std::max(second, ToGridIndex(spurt.first_capture));
    for (; second <= ToGridIndex(spurt.last_capture + 1s); ++second) {
      speaker_grids_[second].InsertPlayer(player_index,
                                          GetTrajectory(*player.trace, GetSecondInterval(second)));
    }
  }
}

void RunFacts::FindHolderFaults(PlayerFacts& player) const {
  for (const FaultSpan& span : faults_) {
    // The faults of one site fire together, and cause one failover.
    const bool is_repeated = !player.holder_fault_times.empty() &&
                             span.fault.time - player.holder_fault_times.back() < kFrameDuration;
    if (!is_repeated && AffectsVoice(span) && CausesFailover(span, player))
      player.holder_fault_times.push_back(span.fault.time);
  }
}

bool RunFacts::CausesFailover(const FaultSpan& span, const PlayerFacts& player) const {
  const FiredFault& fault = span.fault;
  const std::optional<SiteId> site = FindHolderSite(player, fault.time);
  if (!site) return false;
  const EmissionRun& run = *player.history.FindEmissionRun(fault.time);
  if (fault.node_id == run.mixer_id && span.ForcesFailover()) return true;
  const bool hits_holder =
      fault.node_id == run.mixer_id ||
      std::minmax(fault.city, fault.other_city) ==
          std::minmax(player.trace->city, setup_.site_cities[ToInteger(*site)]);
  // The successor in a handover holds the lease before its first emission shows it. If it fails
  // then, no emission has its fencing token.
  const EmissionRun* next = &run == &player.history.emission_runs.back() ? nullptr : &run + 1;
  const bool skips_token =
      next != nullptr && next->login == run.login && next->fencing_token > run.fencing_token + 1;
  const bool may_hit_successor =
      skips_token && span.ForcesFailover() &&
      abs(run.send_times.end - fault.time) <= thresholds::kFailoverLookBack;
  if (!hits_holder && !may_hit_successor) return false;
  const Interval grant_times{fault.time, fault.time + thresholds::kMaxGap};
  return !FindTimes(player.history.failover_times, grant_times).empty();
}

double RunFacts::GetVoiceRange(const PlayerFacts& speaker, Duration capture_time) const {
  return localemix::GetVoiceRange(setup_, *speaker.trace, capture_time);
}

const PlayerFacts* RunFacts::FindPlayer(PlayerId id) const {
  const std::optional<size_t> index = FindPlayerIndex(*setup_.trace, id);
  return index ? &players_[*index] : nullptr;
}

const PlayerFacts& RunFacts::GetPlayer(PlayerId id) const {
  const PlayerFacts* player = FindPlayer(id);
  LOCALEMIX_CHECK(player != nullptr);
  return *player;
}

bool RunFacts::HasFaultDuring(Interval interval) const {
  return std::ranges::any_of(faults_, [&](const FaultSpan& span) {
    return span.IsUnplanned() && span.times.Overlaps(interval);
  });
}

const InjectedNetwork& RunFacts::GetNetwork(Duration time) const {
  return *std::prev(std::ranges::upper_bound(networks_, time, {}, &InjectedNetwork::GetStartTime));
}

Duration RunFacts::GetRouteTaken(const PlayerFacts& speaker, const PlayerFacts& listener,
                                 uint32_t path, Duration time) const {
  if (path == 0) return GetHolderRoute(speaker, listener, time);
  return GetNetwork(time).GetPathDelay(speaker.route_end, DecodePath(path), listener.route_end);
}

std::optional<SiteId> RunFacts::FindHolderSite(const PlayerFacts& player, Duration time) const {
  const auto mixer = setup_.mixer_sites.find(player.history.FindLeaseHolder(time));
  if (mixer == setup_.mixer_sites.end()) return std::nullopt;
  return mixer->second;
}

Duration RunFacts::GetHolderDelay(const PlayerFacts& player, Duration time) const {
  const std::optional<SiteId> site = FindHolderSite(player, time);
  return site ? GetNetwork(time).GetAccessDelay(player.route_end, *site) : Duration{};
}

Duration RunFacts::GetHolderRoute(const PlayerFacts& speaker, const PlayerFacts& listener,
                                  Duration time) const {
  const std::optional<SiteId> first = FindHolderSite(speaker, time);
  const std::optional<SiteId> last = FindHolderSite(listener, time);
  if (!first || !last) return InjectedNetwork::kNoRoute;
  return GetNetwork(time).GetPathDelay(speaker.route_end, std::array{*first, *last},
                                       listener.route_end);
}

bool RunFacts::MayBeMuted(const PlayerFacts& speaker, const PlayerFacts& listener,
                          Interval capture_times) const {
  return OverlapsAny(FindInaudibleTimes(setup_, *listener.trace, *speaker.trace),
                     capture_times.Widen(thresholds::kMuteGrace));
}

std::vector<const PlayerFacts*> RunFacts::FindSpeakers(const PlayerFacts& listener,
                                                       Interval interval) const {
  std::vector<const PlayerFacts*> speakers =
      FindNearbySpeakers(listener, interval, GetHearingRange());
  std::erase_if(speakers, [&](const PlayerFacts* speaker) {
    return !setup_.CanHear(listener.GetId(), speaker->GetId());
  });
  return speakers;
}

std::vector<const PlayerFacts*> RunFacts::FindNearbySpeakers(const PlayerFacts& listener,
                                                             Interval interval,
                                                             double radius) const {
  std::vector<uint32_t> indices;
  for (size_t second = ToGridIndex(interval.start); second <= ToGridIndex(interval.end); ++second) {
    speaker_grids_[second].FindCandidates(GetTrajectory(*listener.trace, GetSecondInterval(second)),
                                          radius, indices);
  }
  std::ranges::sort(indices);
  indices.erase(std::unique(indices.begin(), indices.end()), indices.end());
  std::vector<const PlayerFacts*> speakers;
  speakers.reserve(indices.size());
  for (const uint32_t index : indices) speakers.push_back(&players_[index]);
  return speakers;
}

std::span<const PlayerId> RunFacts::FindChannelSpeakers(uint64_t channel_id) const {
  const auto found = channel_speakers_.find(channel_id);
  if (found == channel_speakers_.end()) return {};
  return found->second;
}

size_t RunFacts::ToGridIndex(Duration time) const {
  return std::clamp(time, Duration{}, setup_.end_time) / 1s;
}

}  // namespace localemix
