#pragma once

// The state of a trace's player at a given time. Lookups are binary searches.

#include <optional>
#include <vector>

#include "workload/trace.h"

namespace localemix {

// The leave time of a session that lasts until the end of the trace.
inline constexpr Duration kNoLeaveTime = kDistantFuture.time_since_epoch();

// The interval [join_time, leave_time).
struct TraceSession {
  uint32_t login = 0;  // Counts the player's joins from 1.
  Duration join_time{};
  Duration leave_time = kNoLeaveTime;
  bool operator==(const TraceSession&) const = default;
};

// The index into `trace.players`.
std::optional<size_t> FindPlayerIndex(const Trace& trace, PlayerId id);

std::vector<TraceSession> GetSessions(const TracePlayer& player);
bool IsOnline(const TracePlayer& player, Duration time);
// True if `time` is in a talk spurt, whether or not the player is online.
bool IsTalking(const TracePlayer& player, Duration time);

// Both are empty while the player is offline. A teleport has taken effect at its own time. The
// player faces its latest horizontal direction of travel, and +y after a join.
std::optional<Vector3> FindPosition(const TracePlayer& player, Duration time);
std::optional<Pose> FindPose(const TracePlayer& player, Duration time);

// The limit for the player's token, in metres per second: its top speed, and at least 10.
float GetSpeedLimit(const TracePlayer& player);

}  // namespace localemix
