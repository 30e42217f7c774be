#pragma once

#include "loadtest/emulation_quality.h"
#include "loadtest/host_context.h"
#include "loadtest/relay_socket.h"
#include "testbed/server_link_emulator.h"

namespace localemix {

// Receives what this host's servers send to virtual addresses, and delivers each datagram for one
// of them at its time. Times are on the RunClock.
class RelayThread final : private LinkSink {
 public:
  RelayThread(HostContext& context, std::unique_ptr<RelaySocket> socket, KeyRing peer_keys,
              size_t thread_index, std::optional<int> core);

  void SetNetworkConditions(const NetworkConditions& conditions);
  void SetPeerKeys(const KeyRing& peer_keys);
  uint64_t GetInterSiteBytes();
  std::vector<EpochEvent> GetCitations();
  std::vector<ServerDrop> GetDrops();
  PeerTraffic GetTraffic();
  // Covers the time since the previous call.
  EmulationQuality TakeQuality();

 private:
  Duration RelayDatagrams();
  void ReceiveDatagrams();
  void ForwardDatagram(const LinkDatagram& datagram) override;

  HostContext& context_;
  size_t thread_index_;
  std::unique_ptr<RelaySocket> socket_;
  NetworkConditions conditions_;
  KeyRing peer_keys_;
  ServerLinkEmulator links_;
  ArrivalQueue queue_{context_.limiter};
  Bytes tunnel_batch_;
  EmulationQuality quality_;
  uint64_t reported_drop_count_ = 0;
  EmulatorThread thread_;
};

}  // namespace localemix
