#pragma once

#include <array>

#include "checker/observed_route.h"

namespace localemix {

// What in the ground truth explains an absent required frame.
enum class Excuse : uint8_t {
  kNone,
  kHostStall,  // Reported separately for kPairGap and kExcessLoss, but still a glitch.
  kInjectedLoss,
  kFailoverGap,
  kRefusal,
  kRouteFault,
  kReorder,
  kNoPath,
  kStalePosition,
};

// The report's keys, indexed by Excuse.
inline constexpr std::array kExcuseNames = {"none",         "host_stall", "injected_loss",
                                            "failover_gap", "refusal",    "route_fault",
                                            "reorder",      "no_path",    "stale_position"};

constexpr bool IsExcused(Excuse excuse) { return excuse > Excuse::kHostStall; }

struct PairAudit;

// Returns the excuse that `route` and, in a mix, the two players' positions give its absent frame.
Excuse FindRouteExcuse(const RunFacts& facts, const PairAudit& pair, const ObservedRoute& route);

}  // namespace localemix
