#pragma once

#include "loadtest/emulator_thread.h"
#include "loadtest/host_tunnel.h"
#include "loadtest/link_port.h"
#include "net/heap_reserve.h"
#include "testbed/server_link_emulator.h"

namespace localemix {

// One share of this host's network. It receives a share of what the local servers send to virtual
// addresses, exchanges bundles with a share of the other hosts, and delivers datagrams to the local
// servers at their time. The relay threads of a host share no lock. Times are on the RunClock.
class RelayThread final : private LinkSink {
 public:
  // `tunnel_socket` is present with several hosts.
  RelayThread(HostContext& context, size_t relay_index, std::unique_ptr<LinkPort> port,
              std::optional<UdpSocket> tunnel_socket, KeyRing peer_keys, std::optional<int> core);

  void SetNetworkConditions(const NetworkConditions& conditions);
  void SetPeerKeys(const KeyRing& peer_keys);
  // Returns `visit(links)`, called between two steps of the thread.
  template <typename Visitor>
  auto VisitLinks(const Visitor& visit) {
    const auto lock = thread_.PauseSteps();
    return visit(std::as_const(links_));
  }
  // Covers the time since the previous call.
  EmulationQuality TakeQuality();

 private:
  Duration RunStep();
  void ReceiveDatagrams();
  void DeliverDueDatagrams();
  void ForwardDatagram(const LinkDatagram& datagram) override;

  HostContext& context_;
  size_t relay_index_;
  std::unique_ptr<LinkPort> port_;
  NetworkConditions conditions_;
  KeyRing peer_keys_;
  ServerLinkEmulator links_;
  ArrivalQueue queue_{context_.limiter};
  DatagramRouter router_{context_.hosts, context_.inboxes};
  Bytes inbox_batch_;
  Duration step_time_{};
  EmulationQuality quality_;
  uint64_t reported_drop_count_ = 0;
  std::optional<HostTunnel> tunnel_;
  std::optional<HeapReserve> reserve_;
  EmulatorThread thread_;
};

}  // namespace localemix
