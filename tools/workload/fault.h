#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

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
  kRestart,  // Undoes kKill and kWipe.
  kResume,   // Undoes kPause.
  kHeal,     // Undoes kIsolate and kDelay.
};

enum class FaultTargetKind : uint8_t {
  kAll,  // Only with kRestart, kResume and kHeal.
  kBusiestCity,
  kLeaderCity,
  kBusiestMixer,
  kRandomMixer,
  kControlLeader,
  kControlMinority,
  kCity,
  kLink,  // Only with kIsolate, kDelay and kHeal.
};

struct FaultTarget {
  FaultTargetKind kind{};
  std::string city;        // For kCity and kLink.
  std::string other_city;  // For kLink.
  bool operator==(const FaultTarget&) const = default;
};

struct Fault {
  Duration time{};  // On the trace's clock.
  FaultAction action{};
  FaultTarget target;
  Duration added_delay{};  // For kDelay, each way.
  bool operator==(const Fault&) const = default;
};

// The spellings of faults.csv, such as "kill" and "city:busiest".
std::string_view GetFaultActionName(FaultAction action);
std::string FormatFaultTarget(const FaultTarget& target);

// Returns the faults ordered by time; equal times keep the file's order.
Result<std::vector<Fault>> ReadFaults(const std::filesystem::path& path);
Result<> WriteFaults(std::span<const Fault> faults, const std::filesystem::path& path);

}  // namespace localemix
