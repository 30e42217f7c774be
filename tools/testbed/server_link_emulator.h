#pragma once

#include "checker/evidence.h"
#include "testbed/network_conditions.h"
#include "testbed/stale_delta_injector.h"
#include "testbed/traffic_counts.h"

namespace localemix {

// Applies NetworkConditions to the datagrams between servers, and records the epochs that they
// cite. In a run with faults it also delivers stale map deltas. Use one for each thread.
class ServerLinkEmulator {
 public:
  // The references outlive the emulator.
  ServerLinkEmulator(const RunPlan& plan, const KeyRing& peer_keys, const Cipher& cipher,
                     uint64_t seed);

  // `sent.time` is the send time. Passes each copy that arrives to `sink`, with its arrival time.
  void TransmitDatagram(const LinkDatagram& sent, const NetworkConditions& conditions,
                        LinkSink& sink);

  // An event for each change of the epoch that a server cites.
  const std::vector<EpochEvent>& GetCitations() const { return citations_; }
  const std::vector<ServerDrop>& GetDrops() const { return drops_; }
  const PeerTraffic& GetTraffic() const { return traffic_; }
  // UDP payload.
  uint64_t GetInterSiteBytes() const { return inter_site_bytes_; }

 private:
  const RunPlan& plan_;
  Random random_;
  StaleDeltaInjector stale_deltas_;
  std::vector<Epoch> cited_epochs_;  // Indexed by NodeId.
  std::vector<ServerDrop> drops_;
  std::vector<EpochEvent> citations_;
  PeerTraffic traffic_;
  uint64_t inter_site_bytes_ = 0;
};

// Orders `events` by time, and drops the citations that several emulators reported. A peer packet
// cites the highest epoch that its sender has seen, so an increase becomes kSeen, and any other
// change stays kActed.
std::vector<EpochEvent> MergeEpochEvents(std::vector<EpochEvent> events);

}  // namespace localemix
