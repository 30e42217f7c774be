#include "checker/run_facts.h"

#include <set>

#include "checker/thresholds.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

PlayerFacts DescribePlayer(const RunSetup& setup, const TracePlayer& player) {
  PlayerFacts facts{.trace = &player, .is_checked = setup.IsChecked(player.id)};
  facts.route_end = {setup.matrix->FindCityIndex(player.city).value(),
                     player.access_delay + player.jitter};
  facts.history.id = player.id;
  for (const Waypoint& waypoint : player.waypoints) {
    if (waypoint.time > setup.end_time) break;
    if (waypoint.kind == MoveKind::kJoin) facts.sessions.push_back({waypoint.time, setup.end_time});
    if (waypoint.kind == MoveKind::kLeave) facts.sessions.back().end = waypoint.time;
    if (waypoint.kind == MoveKind::kTeleport) facts.teleport_times.push_back(waypoint.time);
  }
  return facts;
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
      speaker_grids_(setup.end_time / 1s + 1) {
  players_.reserve(setup.trace->players.size());
  for (const TracePlayer& player : setup.trace->players) {
    players_.push_back(DescribePlayer(setup, player));
  }
  for (PlayerHistory& history : histories) {
    const size_t index = FindPlayerIndex(*setup.trace, history.id).value();
    players_[index].history = std::move(history);
    FindHolderFaults(players_[index]);
    IndexSpeaker(index);
  }
  BuildNetworks();
}

void RunFacts::BuildNetworks() {
  std::set<Duration> change_times = {-kUnboundedTime, kUnboundedTime};
  for (const FaultSpan& span : faults_) change_times.insert({span.times.start, span.times.end});
  for (auto time = change_times.begin(); *time != kUnboundedTime; ++time) {
    const InjectedNetwork& network = networks_.emplace_back(setup_, faults_, *time);
    if (!network.HasRunningMixer()) AppendInterval(outage_times_, {*time, *std::next(time)});
  }
}

void RunFacts::IndexSpeaker(uint32_t player_index) {
  const PlayerFacts& player = players_[player_index];
  size_t second = 0;
  for (const FrameRun& spurt : player.history.spurts) {
    second = std::max(second, ToGridIndex(spurt.first_capture));
    for (; second <= ToGridIndex(spurt.last_capture + 1s); ++second) {
      speaker_grids_[second].InsertPlayer(player_index,
                                          GetTrajectory(*player.trace, GetSecondInterval(second)));
    }
  }
}

void RunFacts::FindHolderFaults(PlayerFacts& player) const {
  for (const FaultSpan& span : faults_) {
    const FiredFault& fault = span.fault;
    if (span.IsUnplanned() && fault.node_id != kNoNode &&
        fault.node_id == player.history.FindLeaseHolder(fault.time)) {
      player.holder_fault_times.push_back(fault.time);
    }
  }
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
  if (!evidence_.recorded_routes.empty()) return evidence_.recorded_routes[path];
  BoundedVector<SiteId, 6> sites;
  for (; path != 0; path /= 64) sites.push_back(static_cast<SiteId>(path % 64 - 1));
  return GetNetwork(time).GetPathDelay(speaker.route_end, sites, listener.route_end);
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

std::vector<const PlayerFacts*> RunFacts::FindSpeakers(const PlayerFacts& listener,
                                                       Interval interval) const {
  std::vector<uint32_t> indices;
  for (size_t second = ToGridIndex(interval.start); second <= ToGridIndex(interval.end); ++second) {
    speaker_grids_[second].FindCandidates(GetTrajectory(*listener.trace, GetSecondInterval(second)),
                                          GetHearingRange(), indices);
  }
  std::ranges::sort(indices);
  indices.erase(std::unique(indices.begin(), indices.end()), indices.end());
  std::vector<const PlayerFacts*> speakers;
  for (const uint32_t index : indices) {
    const PlayerFacts& speaker = players_[index];
    if (setup_.CanHear(listener.GetId(), speaker.GetId())) speakers.push_back(&speaker);
  }
  return speakers;
}

size_t RunFacts::ToGridIndex(Duration time) const {
  return std::clamp(time, Duration{}, setup_.end_time) / 1s;
}

}  // namespace localemix
