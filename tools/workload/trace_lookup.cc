#include "workload/trace_lookup.h"

#include <algorithm>
#include <cmath>

namespace localemix {
namespace {

constexpr float kMinSpeedLimit = 10;

// The index of the latest waypoint at or before `time`, if the player is online then.
std::optional<size_t> FindWaypointIndex(const TracePlayer& player, Duration time) {
  const auto next =
      std::partition_point(player.waypoints.begin(), player.waypoints.end(),
                           [&](const Waypoint& waypoint) { return waypoint.time <= time; });
  if (next == player.waypoints.begin() || next[-1].kind == MoveKind::kLeave) return std::nullopt;
  return next - player.waypoints.begin() - 1;
}

// The velocity from waypoint `index` until the next.
Vector3 GetVelocity(const TracePlayer& player, size_t index) {
  if (index + 1 >= player.waypoints.size()) return {};
  const Waypoint& start = player.waypoints[index];
  const Waypoint& end = player.waypoints[index + 1];
  if (end.kind != MoveKind::kMove || end.time == start.time) return {};
  return (end.position - start.position) * (1 / ToSeconds(end.time - start.time));
}

Vector3 InterpolatePosition(const TracePlayer& player, size_t index, Duration time) {
  const Waypoint& start = player.waypoints[index];
  return start.position + GetVelocity(player, index) * ToSeconds(time - start.time);
}

float GetYaw(const TracePlayer& player, size_t index) {
  for (;; --index) {
    const Vector3 velocity = GetVelocity(player, index);
    if (velocity.x != 0 || velocity.y != 0) return std::atan2(-velocity.x, velocity.y);
    if (player.waypoints[index].kind == MoveKind::kJoin) return 0;
  }
}

}  // namespace

std::optional<size_t> FindPlayerIndex(const Trace& trace, PlayerId id) {
  const auto player = std::partition_point(trace.players.begin(), trace.players.end(),
                                           [&](const TracePlayer& other) { return other.id < id; });
  if (player == trace.players.end() || player->id != id) return std::nullopt;
  return player - trace.players.begin();
}

std::vector<TraceSession> GetSessions(const TracePlayer& player) {
  std::vector<TraceSession> sessions;
  for (const Waypoint& waypoint : player.waypoints) {
    if (waypoint.kind == MoveKind::kJoin) {
      sessions.push_back({static_cast<uint32_t>(sessions.size() + 1), waypoint.time});
    } else if (waypoint.kind == MoveKind::kLeave) {
      sessions.back().leave_time = waypoint.time;
    }
  }
  return sessions;
}

bool IsOnline(const TracePlayer& player, Duration time) {
  return FindWaypointIndex(player, time).has_value();
}

bool IsTalking(const TracePlayer& player, Duration time) {
  const auto spurt =
      std::partition_point(player.talk_spurts.begin(), player.talk_spurts.end(),
                           [&](const TalkSpurt& other) { return other.end <= time; });
  return spurt != player.talk_spurts.end() && spurt->start <= time;
}

std::optional<Vector3> FindPosition(const TracePlayer& player, Duration time) {
  const auto index = FindWaypointIndex(player, time);
  if (!index) return std::nullopt;
  return InterpolatePosition(player, *index, time);
}

std::optional<Pose> FindPose(const TracePlayer& player, Duration time) {
  const auto index = FindWaypointIndex(player, time);
  if (!index) return std::nullopt;
  return Pose{InterpolatePosition(player, *index, time), GetVelocity(player, *index),
              GetYaw(player, *index)};
}

float GetSpeedLimit(const TracePlayer& player) {
  float limit = kMinSpeedLimit;
  for (size_t index = 0; index < player.waypoints.size(); ++index) {
    limit = std::max(limit, GetLength(GetVelocity(player, index)));
  }
  return limit;
}

}  // namespace localemix
