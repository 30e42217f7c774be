#pragma once

#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace localemix {

// How short a mixer is of CPU time or bandwidth. Each level includes the reactions of the lower
// ones, so compare with >=. It says nothing about free capacity: an idle mixer can be full.
enum class OverloadLevel : uint8_t {
  kNormal,
  // Sustained load leaves no time for short mixes. Nothing is lost, and admission is unchanged.
  kBusy,
  // The normal packet rate has saturated its cores, or caused a queue on its network link. Its
  // clients use their longest intervals and no second uplinks. Admission is unchanged.
  kThrottled,
  // No spare CPU time. It serves its listeners first: it defers joins, grants no handovers, and
  // may refuse the far voices of a crowd or shed frames.
  kSaturated,
  // Its input waits in a standing queue, in its sockets or on its network link. Clients send only
  // their regular packets. It admits only clients that have no other mixer.
  kBacklogged,
  // Its host is far slower than its peers'. Its listeners leave by handovers, and clients and
  // peers avoid it as a standby, ingress, gateway and relay.
  kDegraded,
  // It answers, but cannot mix in time. Listeners fail over if a standby has room and is below
  // kBacklogged, and stay otherwise.
  kFailing,
};

inline constexpr std::string_view kOverloadLevelNames[] = {
    "normal", "busy", "throttled", "saturated", "backlogged", "degraded", "failing"};

// A shorter wait of datagrams in a mixer's sockets is normal.
inline constexpr Duration kMinStandingQueueDelay = 25ms;

}  // namespace localemix
