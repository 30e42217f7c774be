#include "testbed/server_link_emulator.h"

#include <algorithm>

#include "peer/peer_datagram.h"

namespace localemix {

ServerLinkEmulator::ServerLinkEmulator(const RunPlan& plan, const KeyRing& peer_keys,
                                       const Cipher& cipher, uint64_t seed)
    : plan_(plan),
      random_(seed),
      stale_deltas_(peer_keys, cipher),
      cited_epochs_(plan.GetLayout().processes.size() + 1) {}

void ServerLinkEmulator::TransmitDatagram(const LinkDatagram& sent,
                                          const NetworkConditions& conditions, LinkSink& sink) {
  if (!plan_.IsServer(sent.destination)) return;
  const NodeId source = ToNodeId(sent.source);
  const NodeId destination = ToNodeId(sent.destination);
  if (plan_.GetCityIndex(source) != plan_.GetCityIndex(destination)) {
    inter_site_bytes_ += sent.data.size();
  }

  const auto delays = conditions.GetServerLink(source, destination).DrawDelays(random_);
  const auto forward_data = [&](ByteView data) {
    if (sent.queue_delay == kNever) return;
    for (const Duration delay : delays) {
      sink.ForwardDatagram(
          {sent.time + sent.queue_delay + delay, sent.source, sent.destination, data});
    }
  };
  const auto is_mixer = [&](NodeId id) { return ToInteger(id) <= plan_.GetMixerCount(); };
  if (is_mixer(source)) traffic_.sent.AddPackets(sent.time);
  if (is_mixer(destination)) traffic_.received.AddPackets(sent.time);
  // A stale delta enlarges its packet, so coalesced packets then travel apart.
  const bool injects_deltas = !is_mixer(source) && !plan_.GetConfig().trace.faults.empty();
  if (!injects_deltas) forward_data(sent.data);
  for (const ByteView packet : SplitPeerDatagram(sent.data)) {
    // A relayed packet cites another server's epoch, and a server that is catching up cites none.
    const std::optional<PeerHeader> header = PeekPeerHeader(packet);
    const Epoch epoch = header && header->sender == source ? header->epoch : Epoch{};
    if (epoch != Epoch{} && std::exchange(cited_epochs_[ToInteger(source)], epoch) != epoch) {
      citations_.push_back({sent.time, source, EpochEvidenceKind::kActed, epoch});
    }
    if (!injects_deltas) continue;
    const bool may_carry_delta = epoch != Epoch{} && is_mixer(header->destination);
    forward_data(may_carry_delta ? stale_deltas_.RewritePacket(*header, packet) : packet);
  }
  if (delays.empty() && (conditions.IsLossy(source) || conditions.IsLossy(destination))) {
    drops_.push_back({sent.time, source, destination});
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
        continue;
      }
    }
    merged.push_back(event);
  }
  return merged;
}

}  // namespace localemix
