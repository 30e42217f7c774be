#pragma once

#include "loadtest/clock_synchronizer.h"
#include "loadtest/datagram_router.h"
#include "testbed/packet_limiter.h"

namespace localemix {

// What the threads of one load host share.
struct HostContext {
  const RunPlan& plan;
  HostLayout hosts;
  RunClock clock{};
  ClockSynchronizer clock_synchronizer{hosts.GetConfig(), clock};
  PacketLimiter limiter{plan};  // On the RunClock. A mixer's queue is on its own host.
  std::vector<DatagramInbox> inboxes{hosts.GetThreadCount()};
};

}  // namespace localemix
