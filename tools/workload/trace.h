#pragma once

// A workload: who connects from where, how they move and when they talk. Times are durations
// since the start of the trace.

#include <filesystem>
#include <string>
#include <vector>

#include "base/geometry.h"
#include "base/ids.h"
#include "workload/fault.h"
#include "workload/voice_script.h"

namespace localemix {

enum class MoveKind : uint8_t {
  kJoin,
  kMove,  // A waypoint, reached by linear interpolation from the previous one.
  kTeleport,
  kLeave,
};

// Before a kTeleport or kLeave, the player stands at the previous waypoint.
struct Waypoint {
  Duration time{};
  Vector3 position;
  MoveKind kind{};
  bool operator==(const Waypoint&) const = default;
};

// The interval [start, end).
struct TalkSpurt {
  Duration start{};
  Duration end{};
  bool operator==(const TalkSpurt&) const = default;
};

struct TracePlayer {
  PlayerId id{};
  std::string city;
  Duration access_delay{};  // One-way.
  Duration jitter{};        // Bound of a uniform extra delay, in each direction.
  double loss_percent = 0;  // In each direction.
  // The access link holds its packets for `stall` once in each `stall_period`, as Wi-Fi does.
  Duration stall{};
  Duration stall_period{};
  // A frame waits for the capture block that completes it. With 0, it is sent when it ends.
  Duration capture_block{};
  // Ordered by time. The first is a kJoin, and so is exactly each one after a kLeave.
  std::vector<Waypoint> waypoints;
  std::vector<TalkSpurt> talk_spurts;  // Ordered and disjoint. They may reach outside sessions.
  std::vector<TraceRole> roles;        // Ordered by time. See FindChange.
  std::vector<TraceTargets> targets;   // The same.

  // The most by which a frame's delay on this player's side exceeds `access_delay`.
  Duration GetJitterBound() const { return jitter + stall + capture_block; }
  bool operator==(const TracePlayer&) const = default;
};

struct Trace {
  std::vector<TracePlayer> players;  // Ordered by ID.
  std::vector<Fault> faults;         // Ordered by time.
  Duration duration{};               // The latest time of any waypoint, spurt or fault.
  bool operator==(const Trace&) const = default;
};

// Sorts `spurts`, joins those that touch and drops empty ones.
void MergeTalkSpurts(std::vector<TalkSpurt>& spurts);

// Reads players.csv, moves.csv, talk.csv and, where they exist, faults.csv, roles.csv and
// targets.csv.
Result<Trace> ReadTrace(const std::filesystem::path& directory);
// Creates `directory` if necessary. ReadTrace returns an equal trace.
Result<> WriteTrace(const Trace& trace, const std::filesystem::path& directory);

}  // namespace localemix
