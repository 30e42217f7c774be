#pragma once

#include <cstdint>
#include <string_view>

namespace localemix {

// Whether a mixer accepts joins or a controller accepts changes, and otherwise why not.
enum class ServerReadiness : uint8_t {
  kReady,
  kDown,     // It does not answer.
  kStalled,  // Its event loop does not run.
  kStarting,
  kDraining,
  kKeysExpired,
  kIsolated,
  kFull,
  kNoLeader,
  kNoQuorum,
  kStoreReadOnly,
  kStoreLostData,
  kStoreCorrupt,
  kNotMember,  // The map does not list it.
};

// As /readyz and `localemix cluster status` print them. Indexed by the enumerator's value.
inline constexpr std::string_view kReadinessNames[] = {
    "ready",          "down",           "stalled",      "starting",  "draining",
    "keys-expired",   "isolated",       "full",         "no-leader", "no-quorum",
    "etcd-read-only", "etcd-lost-data", "etcd-corrupt", "not-member"};

// True if the process works as intended.
constexpr bool IsSettled(ServerReadiness readiness) {
  return readiness == ServerReadiness::kReady || readiness == ServerReadiness::kDraining ||
         readiness == ServerReadiness::kFull;
}

// True if a command that has started the process has nothing left to wait for.
constexpr bool HasFinishedStartup(ServerReadiness readiness) {
  return IsSettled(readiness) || readiness == ServerReadiness::kNotMember;
}

}  // namespace localemix
