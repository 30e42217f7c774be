#pragma once

#include "loadtest/host_tunnel.h"

namespace localemix {

// What the threads of one load host share.
struct HostContext {
  const RunPlan& plan;
  HostLayout hosts;
  RunClock clock{};
  HostTunnel tunnel{plan, hosts, clock};
  PacketLimiter limiter{plan};  // On the RunClock. A mixer's queue is on its own host.

  // Passes a datagram for a server to `local_queue`, or to the server's host.
  void EnqueueDatagram(const LinkDatagram& datagram, ArrivalQueue& local_queue) {
    if (hosts.IsLocal(datagram.destination)) {
      local_queue.Push(datagram);
    } else {
      tunnel.ForwardDatagram(datagram);
    }
  }
};

}  // namespace localemix
