#pragma once

#include "checker/evidence.h"
#include "testbed/network_conditions.h"

namespace localemix {

// Applies NetworkConditions to the datagrams between servers, and records the epochs that they
// cite. In a run with faults it also replays controllers' stale packets. Use one for each thread.
class ServerLinkEmulator {
 public:
  ServerLinkEmulator(const RunPlan& plan, uint64_t seed);

  // `sent.time` is the send time. Passes each copy that arrives to `sink`, with its arrival time.
  void TransmitDatagram(const LinkDatagram& sent, const NetworkConditions& conditions,
                        LinkSink& sink);

  // An event for each change of the epoch that a server cites.
  const std::vector<EpochEvent>& GetCitations() const { return citations_; }
  // UDP payload.
  uint64_t GetInterSiteBytes() const { return inter_site_bytes_; }

 private:
  // A controller's largest packet to one server under `epoch`, which normally holds that delta.
  struct MapPacket {
    Epoch epoch{};
    EndpointId source{};
    Bytes data;
  };
  struct ServerState {
    Epoch cited_epoch{};
    MapPacket current_packet;
    MapPacket stale_packet;
  };

  void ReplayStalePacket(const LinkDatagram& delivered, Epoch epoch, LinkSink& sink);

  const RunPlan& plan_;
  Random random_;
  std::vector<ServerState> servers_;  // Indexed by NodeId.
  std::vector<EpochEvent> citations_;
  uint64_t inter_site_bytes_ = 0;
};

// Orders `events` by time, drops the citations that several emulators reported, and adds a kSeen
// event before each citation of a new highest epoch.
std::vector<EpochEvent> MergeEpochEvents(std::vector<EpochEvent> events);

}  // namespace localemix
