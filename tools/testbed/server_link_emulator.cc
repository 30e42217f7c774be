#include "testbed/server_link_emulator.h"

#include <algorithm>

#include "peer/peer_packet.h"

namespace localemix {

ServerLinkEmulator::ServerLinkEmulator(const RunPlan& plan, uint64_t seed)
    : plan_(plan), random_(seed), servers_(plan.GetLayout().processes.size() + 1) {}

void ServerLinkEmulator::TransmitDatagram(const LinkDatagram& sent,
                                          const NetworkConditions& conditions, LinkSink& sink) {
  if (!plan_.IsServer(sent.destination)) return;
  const NodeId source = ToNodeId(sent.source);
  const NodeId destination = ToNodeId(sent.destination);
  if (plan_.GetCityIndex(source) != plan_.GetCityIndex(destination)) {
    inter_site_bytes_ += sent.data.size();
  }

  // A relayed packet cites another server's epoch, and a server that is catching up cites none.
  const std::optional<PeerHeader> header = PeekPeerHeader(sent.data);
  const Epoch epoch = header && header->sender == source ? header->epoch : Epoch{};
  if (epoch != Epoch{} && std::exchange(servers_[ToInteger(source)].cited_epoch, epoch) != epoch) {
    citations_.push_back({sent.time, source, EpochEvidenceKind::kActed, epoch});
  }

  const bool replays =
      !plan_.GetConfig().trace.faults.empty() && ToInteger(source) > plan_.GetMixerCount();
  for (const Duration delay : conditions.GetServerLink(source, destination).DrawDelays(random_)) {
    const LinkDatagram delivered{sent.time + delay, sent.source, sent.destination, sent.data};
    sink.ForwardDatagram(delivered);
    if (replays) ReplayStalePacket(delivered, epoch, sink);
  }
}

void ServerLinkEmulator::ReplayStalePacket(const LinkDatagram& delivered, Epoch epoch,
                                           LinkSink& sink) {
  ServerState& server = servers_[ToInteger(delivered.destination)];
  MapPacket& current = server.current_packet;
  if (epoch > current.epoch) {
    if (const MapPacket& stale = server.stale_packet; !stale.data.empty()) {
      sink.ForwardDatagram(
          {delivered.time + 10ms, stale.source, delivered.destination, stale.data});
    }
    server.stale_packet = std::exchange(current, {epoch});
  }
  if (epoch == current.epoch && delivered.data.size() > current.data.size()) {
    current = {epoch, delivered.source, Bytes(delivered.data.begin(), delivered.data.end())};
  }
}

std::vector<EpochEvent> MergeEpochEvents(std::vector<EpochEvent> events) {
  std::stable_sort(events.begin(), events.end(), [](const EpochEvent& a, const EpochEvent& b) {
    return std::tie(a.time, a.epoch) < std::tie(b.time, b.epoch);
  });
  struct CitedEpochs {
    Epoch latest{};
    Epoch highest{};
  };
  std::map<NodeId, CitedEpochs> cited_by_node;
  std::vector<EpochEvent> merged;
  for (const EpochEvent& event : events) {
    if (event.kind == EpochEvidenceKind::kActed) {
      CitedEpochs& cited = cited_by_node[event.node_id];
      if (std::exchange(cited.latest, event.epoch) == event.epoch) continue;
      if (event.epoch > cited.highest) {
        cited.highest = event.epoch;
        merged.push_back({event.time, event.node_id, EpochEvidenceKind::kSeen, event.epoch});
      }
    }
    merged.push_back(event);
  }
  return merged;
}

}  // namespace localemix
