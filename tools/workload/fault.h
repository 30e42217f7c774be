#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"

namespace localemix {

// Upper bounds of the times and of the delays in a workload's files.
inline constexpr Duration kMaxTraceTime = 240h;
inline constexpr Duration kMaxInjectedDelay = 10s;

enum class FaultAction : uint8_t {
  kKill,
  kWipe,  // Kills the process and erases its disk.
  kPause,
  kIsolate,  // From other servers. Clients still reach the target.
  kDelay,
  kRestart,         // Undoes kKill, kWipe and kDrain.
  kResume,          // Undoes kPause and kThrottle.
  kHeal,            // Undoes every network fault, and kThrottle.
  kDropSent,        // Like kIsolate, for the packets that the target sends.
  kDropReceived,    // Like kIsolate, for the packets that the target receives.
  kLose,            // Drops `percent` of the target's packets from and to other servers.
  kDuplicate,       // Delivers `percent` of the target's packets twice.
  kReorder,         // Delays each of the target's packets by a uniform share of `duration`.
  kDrain,           // SIGTERM.
  kRollingRestart,  // Drains and restarts every process, one in each `duration`.
  kRotateKeys,      // The previous keys stay valid for `duration`.
  kThrottle,        // Leaves the process `percent` of its CPU time, until kResume or its exit.
  kLimitPackets,    // To `percent` of the mixer's recent packet rate. See PacketLimiter.
};

// True for the actions that kHeal undoes.
constexpr bool IsNetworkFault(FaultAction action) {
  return action == FaultAction::kIsolate || action == FaultAction::kDelay ||
         action == FaultAction::kLimitPackets ||
         (action >= FaultAction::kDropSent && action <= FaultAction::kReorder);
}

enum class FaultTargetKind : uint8_t {
  kAll,  // Only with recoveries, kRollingRestart and kRotateKeys.
  kBusiestCity,
  kLeaderCity,
  kBusiestMixer,
  kRandomMixer,
  kControlLeader,
  kControlMinority,
  kControlMajority,
  kAllMixers,
  kCity,
  kNode,
  kLink,  // Only with kIsolate, kDelay and kHeal.
};

struct FaultTarget {
  FaultTargetKind kind{};
  std::string city;        // For kCity and kLink.
  std::string other_city;  // For kLink.
  NodeId node_id{};        // For kNode.
  bool operator==(const FaultTarget&) const = default;
};

struct Fault {
  Duration time{};  // On the trace's clock.
  FaultAction action{};
  FaultTarget target;
  Duration duration{};  // The value of an action in milliseconds. kDelay adds it each way.
  double percent = 0;
  bool operator==(const Fault&) const = default;
};

// The spellings of faults.csv, such as "kill" and "city:busiest".
std::span<const std::string_view> GetFaultActionNames();  // Indexed by FaultAction.
std::string_view GetFaultActionName(FaultAction action);
std::string FormatFaultTarget(const FaultTarget& target);

// Orders by time, stably.
void SortFaults(std::span<Fault> faults);

// Returns the faults ordered by time; equal times keep the file's order.
Result<std::vector<Fault>> ReadFaults(const std::filesystem::path& path);
Result<> WriteFaults(std::span<const Fault> faults, const std::filesystem::path& path);

}  // namespace localemix
