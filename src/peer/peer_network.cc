#include "peer/peer_network.h"

#include "peer/peer_datagram.h"
#include "peer/peer_decryptor.h"
#include "peer/peer_topology.h"
#include "protocol/version_mismatch.h"

namespace localemix {

// Connects the parts, and dispatches what the links receive.
class PeerNetwork::Impl : public LinkOutput {
 public:
  explicit Impl(const PeerNetworkConfig& config)
      : directory(config.node_id),
        decryptor(config),
        transport(config, directory),
        links(config.seed, directory, transport, *this),
        topology(directory, links) {}

  void DeliverMessage(const PeerPacketInfo& packet, PeerChannel channel,
                      ByteView message) override {
    current_packet = packet;
    const Handler& handler = handlers[ToInteger(channel)];
    if (handler) handler(packet.arrival, packet.sender, message);
  }
  void CountPacket(TimePoint arrival, int64_t distance) override {
    topology.GetLossMonitor().CountPacket(arrival, distance);
  }
  void CountQueuedPacket(int64_t distance) override { gap_count += CountGaps(distance); }
  void DeliverDelays(NodeId peer, const SiteDelays& delays) override {
    topology.ReceiveDelays(peer, delays);
  }
  void DeliverHealth(TimePoint arrival, const HealthRecord& record) override {
    PeerLink* link = links.ActivateLink(record.node);
    if (link != nullptr) link->GetHealth().ApplyHealthReport(arrival, record.is_responding);
  }
  void DeliverRoutedRecord(TimePoint arrival, NodeId peer, const RoutedRecord& record) override {
    if (record.destination != directory.GetLocalId()) {
      PeerLink* link = record.origin == peer ? links.ActivateLink(record.destination) : nullptr;
      if (link != nullptr) link->ForwardRecord(arrival, record);
    } else if (PeerLink* link = links.ActivateLink(record.origin)) {
      link->ReceiveRoutedRecord(arrival, record);
    }
  }
  void DeliverBroadcast(TimePoint arrival, const BroadcastRecord& record) override {
    if (const Member* local = directory.FindLocalMember(); record.needs_fan_out && local != nullptr)
      QueueForMixers(local->site,
                     BroadcastRecord{record.origin, false, record.channel, record.message});
    const PeerLink* link = links.FindLink(record.origin);
    if (link != nullptr && link->HasSession())
      DeliverMessage(link->MakePacketInfo(arrival, kNoNode), record.channel, record.message);
  }
  std::optional<TimePoint> QueueRoutedRecord(TimePoint now, NodeId peer,
                                             const RoutedRecord& record) override {
    PeerLink* link = links.ActivateLink(peer);
    return link != nullptr ? link->QueueStreamRecord(now, record) : std::nullopt;
  }
  void DeliverBacklog(TimePoint arrival, NodeId peer) override {
    topology.RecordBacklog(arrival, peer);
  }
  CipherSuite GetLinkSuite(NodeId peer) const override {
    const PeerLink* link = links.FindLink(peer);
    return link != nullptr ? link->GetSuite() : CipherSuite::kChaCha20Poly1305;
  }
  void HandleDirectPathChange(NodeId peer, bool is_working) override {
    PropagateHealth({peer, is_working});
  }
  void HandleStatusChange(NodeId peer, PeerStatus status) override {
    PropagateHealth({peer, status == PeerStatus::kReachable});
    if (observer != nullptr) observer->HandleStatusChange(peer, status);
  }
  void HandleSessionStart(NodeId peer) override {
    if (observer != nullptr) observer->HandleSessionStart(peer);
  }
  void HandleSessionEnd(NodeId peer) override {
    if (observer != nullptr) observer->HandleSessionEnd(peer);
  }

  void QueueRecord(NodeId peer, const PeerRecord& record) {
    if (PeerLink* link = links.ActivateLink(peer)) link->QueueRecord(record);
  }
  void QueueForMixers(SiteId site, const PeerRecord& record) {
    for (const NodeId mixer : directory.GetMixers(site)) QueueRecord(mixer, record);
  }

  MemberDirectory directory;
  PeerDecryptor decryptor;
  PeerTransport transport;
  LinkTable links;
  PeerTopology topology;
  std::array<Handler, UINT8_MAX + 1> handlers;
  PeerObserver* observer = nullptr;
  PeerPacketInfo current_packet;
  Epoch highest_cited_epoch{};
  uint64_t reliable_message_count = 0;
  uint64_t gap_count = 0;
  TimePoint last_poll = kDistantPast;
  TimePoint next_poll = kDistantFuture;

 private:
  void PropagateHealth(const HealthRecord& record) {
    topology.RequestUpdate();
    const PeerLink* link = links.FindLink(record.node);
    if (link == nullptr || !link->GetHealth().GetPolicy().is_monitored) return;
    for (const Member& member : directory.GetMembers()) {
      if (directory.IsLocalSite(member.site) && member.id != record.node)
        QueueRecord(member.id, record);
    }
  }
};

PeerNetwork::PeerNetwork(const PeerNetworkConfig& config, DatagramSink& sink)
    : impl_(std::make_unique<Impl>(config)), sink_(sink) {}

PeerNetwork::~PeerNetwork() = default;

void PeerNetwork::SetHandler(PeerChannel channel, Handler handler) {
  impl_->handlers[ToInteger(channel)] = std::move(handler);
}

void PeerNetwork::SetObserver(PeerObserver* observer) { impl_->observer = observer; }

void PeerNetwork::SetRelayEnabled(bool is_enabled) { impl_->topology.SetRelayEnabled(is_enabled); }

void PeerNetwork::SetRelayPenalties(const SitePenalties& penalties) {
  impl_->topology.SetRelayPenalties(penalties);
}

void PeerNetwork::SetKeys(const KeyRing& keys) {
  impl_->decryptor.SetKeys(keys);
  impl_->transport.SetKeys(keys);
}

void PeerNetwork::SetMembers(std::span<const Member> members) {
  impl_->directory.SetMembers(members);
  for (const Member& member : members) impl_->links.AddLink(member.id);
  impl_->topology.RequestUpdate();
}

void PeerNetwork::SetEpoch(Epoch epoch) { impl_->transport.SetEpoch(epoch); }

uint64_t PeerNetwork::GetGapCount() const { return impl_->gap_count; }

Duration PeerNetwork::FindSharedQueueDelay() const { return impl_->links.FindSharedQueueDelay(); }

void PeerNetwork::SetCongested(bool has_link_queue) {
  impl_->topology.SetCongested(has_link_queue);
}

void PeerNetwork::SetIdle(bool is_idle) { impl_->topology.SetIdle(is_idle); }

void PeerNetwork::SetBacklogged(bool is_backlogged) {
  impl_->transport.SetBacklogged(is_backlogged);
}

NodeId PeerNetwork::GetGateway(SiteId site) const { return impl_->topology.GetGateway(site); }

float PeerNetwork::GetSendRate(NodeId peer) const {
  const PeerLink* link = impl_->links.FindLink(peer);
  return link != nullptr ? link->GetSendRate() : CongestionController::kMaxRate;
}

bool PeerNetwork::IsAvoided(NodeId peer) const { return impl_->topology.IsAvoided(peer); }

Epoch PeerNetwork::GetHighestCitedEpoch() const { return impl_->highest_cited_epoch; }

void PeerNetwork::SendMessage(NodeId destination, PeerChannel channel, ByteView message) {
  impl_->QueueRecord(destination, MessageRecord{channel, message});
}

void PeerNetwork::SendVoice(NodeId destination, ByteView entry, const VoiceSchedule& schedule) {
  if (PeerLink* link = impl_->links.ActivateLink(destination)) link->QueueVoice(entry, schedule);
}

void PeerNetwork::BroadcastMessage(PeerChannel channel, ByteView message) {
  for (const SiteId site : impl_->directory.GetMixerSites()) {
    const NodeId gateway = impl_->topology.GetGateway(site);
    const BroadcastRecord record{impl_->directory.GetLocalId(), gateway != kNoNode, channel,
                                 message};
    if (record.needs_fan_out) {
      impl_->QueueRecord(gateway, record);
    } else {
      impl_->QueueForMixers(site, record);
    }
  }
}

void PeerNetwork::SendReliableMessage(NodeId destination, PeerChannel channel, ByteView message) {
  LOCALEMIX_CHECK(message.size() <= kMaxReliableMessageSize);
  const uint64_t message_number = impl_->reliable_message_count++;
  PeerLink* link = impl_->links.ActivateLink(destination);
  if (link != nullptr) link->QueueReliableMessage(channel, message_number, message);
}

uint64_t PeerNetwork::GetReliableMessageCount() const { return impl_->reliable_message_count; }

bool PeerNetwork::IsAcknowledged(NodeId destination, PeerChannel channel,
                                 uint64_t message_count) const {
  const PeerLink* link = impl_->links.FindLink(destination);
  return link == nullptr || link->IsAcknowledgedBelow(channel, message_count);
}

size_t PeerNetwork::GetUnsentSize(NodeId destination, PeerChannel channel) const {
  const PeerLink* link = impl_->links.FindLink(destination);
  return link == nullptr ? 0 : link->GetUnsentSegmentCount(channel) * kMaxSegmentSize;
}

Duration PeerNetwork::GetMaxPacingDelay() const { return impl_->topology.GetMaxPacingDelay(); }

void PeerNetwork::PrepareDatagram(ReceivedDatagram& datagram) const {
  const PeerPackets packets = SplitPeerDatagram(datagram.data);
  for (size_t index = 0; index < packets.size(); ++index) {
    const MutableByteView packet =
        datagram.data.subspan(packets[index].data() - datagram.data.data(), packets[index].size());
    const std::optional<PeerHeader> header = PeekPeerHeader(packet);
    if (header && impl_->decryptor.DecryptInPlace(datagram.arrival, *header, packet))
      datagram.key_owner = datagram.key_owner.value_or(0) | uint64_t{1} << index;
  }
}

void PeerNetwork::ReceivePreparedDatagrams(std::span<const ReceivedDatagram> datagrams) {
  for (const ReceivedDatagram& datagram : datagrams) {
    const PeerPackets packets = SplitPeerDatagram(datagram.data);
    if (packets.empty())
      impl_->transport.GetCounters().dropped_packets.CountError(PacketError::kMalformed);
    for (size_t index = 0; index < packets.size(); ++index)
      ReceivePacket(datagram, index, packets[index]);
  }
}

void PeerNetwork::ReceivePacket(const ReceivedDatagram& datagram, size_t packet_index,
                                ByteView packet) {
  PacketErrorCounts& dropped_packets = impl_->transport.GetCounters().dropped_packets;
  const std::optional<PeerHeader> header = PeekPeerHeader(packet);
  if (!header) return dropped_packets.CountError(ClassifyInvalidDatagram(packet));
  if ((datagram.key_owner.value_or(0) >> packet_index & 1) == 0)
    return dropped_packets.CountError(PacketError::kForged);
  ++impl_->transport.GetCounters().received_packets;
  const ByteView body =
      packet.first(packet.size() - kAuthenticationTagSize).subspan(GetHeaderSize(*header));

  const NodeId local_id = impl_->directory.GetLocalId();
  if (header->relay == local_id) return impl_->transport.RelayPacket(*header, packet);
  if (header->destination != local_id || header->sender == local_id) {
    return dropped_packets.CountError(PacketError::kReplayed);
  }
  impl_->highest_cited_epoch = std::max(impl_->highest_cited_epoch, header->epoch);
  impl_->links.AddLink(header->sender);
  PeerLink& link = *impl_->links.ActivateLink(header->sender);
  link.ReceivePacket(datagram.arrival, datagram.source, *header, body);
  impl_->transport.GetStallMonitor().RecordWait(datagram.arrival, impl_->last_poll);
  // The packet has waited in a backlog, and so may its successors.
  if (const Duration backlog = impl_->last_poll - datagram.arrival; backlog > 0us)
    link.GetHealth().GetPath(header->relay).DiscountStall(impl_->last_poll, backlog);
}

TimePoint PeerNetwork::Poll(TimePoint now) {
  const TimePoint next_poll = PollInto(now, outbox_);
  if (outbox_.IsEmpty()) return next_poll;
  outbox_.SendPackets(sink_);
  sink_.Flush();
  return next_poll;
}

TimePoint PeerNetwork::PollInto(TimePoint now, PeerOutbox& outbox) {
  LOCALEMIX_CHECK(outbox.IsEmpty());
  impl_->last_poll = now;
  const Duration lateness = now - impl_->next_poll;
  impl_->transport.GetStallMonitor().RecordWait(impl_->next_poll, now);
  if (lateness > StallMonitor::kMinStall) {
    impl_->links.DiscountStall(now, lateness);
    impl_->topology.DiscountStall(now, lateness);
  }
  impl_->topology.UpdateView(now);
  impl_->links.PollLinks(now);
  std::swap(outbox, impl_->transport.GetOutbox());
  const TimePoint next_event =
      std::min(impl_->links.GetNextTimer(), impl_->topology.GetNextUpdate());
  impl_->next_poll = std::max(next_event, now + 1us);
  return impl_->next_poll;
}

bool PeerNetwork::IsReachable(NodeId node) const {
  return GetStatus(node) == PeerStatus::kReachable;
}

std::vector<NodeId> PeerNetwork::ListReachablePeers() const {
  return impl_->links.ListReachablePeers();
}

PeerStatus PeerNetwork::GetStatus(NodeId node) const { return impl_->links.GetStatus(node); }

uint32_t PeerNetwork::GetSessionTag(NodeId node) const {
  const PeerLink* link = impl_->links.FindLink(node);
  return link != nullptr ? link->GetSessionTag() : 0;
}

ClockId PeerNetwork::GetClockId() const { return impl_->transport.GetClockId(); }

std::optional<ReceivedStamp> PeerNetwork::FindStamp(NodeId peer, ClockId clock_id) const {
  const PeerLink* link = impl_->links.FindLink(peer);
  return link != nullptr ? link->FindStamp(clock_id) : std::nullopt;
}

bool PeerNetwork::IsIsolationSuspected() const { return impl_->topology.IsIsolationSuspected(); }

bool PeerNetwork::IsIsolated() const { return impl_->topology.IsIsolated(); }

SiteMask PeerNetwork::GetPartitionSites() const { return impl_->topology.GetPartitionSites(); }

SiteDelays PeerNetwork::MeasureHighestDelays() const {
  return impl_->topology.MeasureHighestDelays();
}

const SiteMatrix& PeerNetwork::GetSiteMatrix() const { return impl_->topology.GetSiteMatrix(); }

const PeerPacketInfo& PeerNetwork::GetCurrentPacket() const { return impl_->current_packet; }

const PeerCounters& PeerNetwork::GetCounters() const { return impl_->transport.GetCounters(); }

}  // namespace localemix
