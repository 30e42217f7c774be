#include "checker/range_check.h"

#include "checker/thresholds.h"

namespace localemix {
namespace {

using thresholds::kPositionAge;

// Returns the time of the player's last teleport or second join at or before `time`.
std::optional<Duration> FindLastJump(const TracePlayer& player, Duration time) {
  auto waypoint = std::ranges::upper_bound(player.waypoints, time, {}, &Waypoint::time);
  while (waypoint > player.waypoints.begin() + 1) {
    --waypoint;
    if (waypoint->kind == MoveKind::kTeleport || waypoint->kind == MoveKind::kJoin) {
      return waypoint->time;
    }
  }
  return std::nullopt;
}

// Returns the latest time at which the first packet that reports the teleport, and that injected
// loss does not drop, leaves the client.
Duration GetLatestSendTime(const PlayerFacts& player, Duration teleport_time) {
  Duration send_time = teleport_time + kFrameDuration;
  for (const Duration drop_time :
       FindTimes(player.history.dropped_uplink_times, {teleport_time, kUnboundedTime})) {
    if (drop_time > send_time + kCaptureTolerance) break;
    send_time = drop_time + thresholds::kPacketPeriod;
  }
  return send_time;
}

// Returns the injected delay from `player` to the mixer of `conflict`: the longer of those at the
// teleport and at the end of its flight. A delay that starts later cannot affect it.
Duration GetTransitDelay(const RunFacts& facts, const PlayerFacts& player,
                         const PlayerFacts& listener, const TeleportConflict& conflict,
                         Duration teleport_time) {
  const auto path = DecodePath(conflict.path);
  if (path.empty()) return facts.GetHolderDelay(listener, conflict.mix_time);
  const auto get_delay = [&](Duration time) {
    const InjectedNetwork& network = facts.GetNetwork(time);
    const Duration access_delay = network.GetAccessDelay(listener.route_end, path[path.size() - 1]);
    if (&player == &listener) return access_delay;
    return network.GetPathDelay(player.route_end, path, listener.route_end) - access_delay;
  };
  const Duration delay = get_delay(teleport_time);
  const Duration arrival = GetLatestSendTime(player, teleport_time) + delay;
  return std::max(delay, get_delay(std::min(arrival, conflict.mix_time)));
}

}  // namespace

bool CheckRange(const TracePlayer& listener, const TracePlayer& speaker, const MixedFrame& frame,
                Duration mix_time, double hearing_range, std::vector<TeleportConflict>& conflicts,
                ViolationLog& log) {
  const auto get_min_distance = [&](Duration since) {
    const Interval window{since - kPositionAge, mix_time};
    return GetMinDistance(GetTrajectory(listener, window), GetTrajectory(speaker, window));
  };
  const double distance = get_min_distance(mix_time);
  if (distance <= hearing_range) return true;

  // If both have jumped, either jump can still be in flight. A violation names the later one.
  std::array players = {&speaker, &listener};
  if (FindLastJump(listener, mix_time - kPositionAge) >
      FindLastJump(speaker, mix_time - kPositionAge))
    std::swap(players[0], players[1]);
  bool has_conflict = false;
  for (const TracePlayer* player : players) {
    const std::optional<Duration> jump_time = FindLastJump(*player, mix_time - kPositionAge);
    if (jump_time && mix_time - *jump_time <= thresholds::kReportDeadline &&
        get_min_distance(*jump_time) <= hearing_range) {
      if (std::exchange(has_conflict, true)) {
        // The earlier jump explains nothing if the later one alone separates the pair.
        if (GetMinDistance(GetTrajectory(*player, {*jump_time - kPositionAge, mix_time}),
                           GetTrajectory(*players[0], {mix_time - kPositionAge, mix_time})) <=
            hearing_range)
          conflicts.back().other_teleport_time = jump_time;
      } else {
        conflicts.push_back({speaker.id, player->id, *jump_time, mix_time, frame.entry.path});
      }
    }
  }
  if (has_conflict) return false;
  log.AddViolation({Violation::kOutOfRange, "distance"},
                   "listener {}: the mix of {} holds speaker {}'s frame of {}, from at least "
                   "{:.4f} m away",
                   listener.id, mix_time, speaker.id, frame.capture_time, distance);
  return false;
}

uint64_t CheckTeleportConflicts(const RunFacts& facts, const PlayerFacts& listener,
                                ViolationLog& log) {
  uint64_t in_flight_count = 0;
  for (const TeleportConflict& conflict : listener.history.teleport_conflicts) {
    const PlayerFacts& teleported = facts.GetPlayer(conflict.teleported_id);
    const PlayerFacts& other =
        &teleported == &listener ? facts.GetPlayer(conflict.speaker_id) : listener;
    const Duration time = conflict.teleport_time;
    const auto is_in_flight = [&](const PlayerFacts& player, std::optional<Duration> jump_time) {
      return jump_time && conflict.mix_time <=
                              GetLatestSendTime(player, *jump_time) +
                                  GetTransitDelay(facts, player, listener, conflict, *jump_time);
    };
    if (is_in_flight(teleported, time) || is_in_flight(other, conflict.other_teleport_time)) {
      ++in_flight_count;
      continue;
    }
    log.AddViolation({Violation::kOutOfRange, "after_teleport"},
                     "listener {}: the mix of {} holds speaker {}, although player {} teleported "
                     "at {} and is at most {} from the mixer",
                     listener.GetId(), conflict.mix_time, conflict.speaker_id,
                     conflict.teleported_id, time,
                     GetTransitDelay(facts, teleported, listener, conflict, time));
  }
  return in_flight_count;
}

}  // namespace localemix
