#include "loadtest/relay_thread.h"

namespace localemix {

RelayThread::RelayThread(HostContext& context, std::unique_ptr<RelaySocket> socket,
                         KeyRing peer_keys, size_t thread_index, std::optional<int> core)
    : context_(context),
      thread_index_(thread_index),
      socket_(std::move(socket)),
      conditions_(context.plan),
      peer_keys_(std::move(peer_keys)),
      links_(context.plan, peer_keys_, GetDefaultCipher(),
             context.plan.GetConfig().seed + thread_index) {
  thread_.Start("relay", context.clock, core, [this] { return RelayDatagrams(); });
}

void RelayThread::SetNetworkConditions(const NetworkConditions& conditions) {
  const auto lock = thread_.PauseSteps();
  conditions_ = conditions;
}

void RelayThread::SetPeerKeys(const KeyRing& peer_keys) {
  const auto lock = thread_.PauseSteps();
  peer_keys_ = peer_keys;
}

uint64_t RelayThread::GetInterSiteBytes() {
  const auto lock = thread_.PauseSteps();
  return links_.GetInterSiteBytes();
}

std::vector<EpochEvent> RelayThread::GetCitations() {
  const auto lock = thread_.PauseSteps();
  return links_.GetCitations();
}

std::vector<ServerDrop> RelayThread::GetDrops() {
  const auto lock = thread_.PauseSteps();
  return links_.GetDrops();
}

PeerTraffic RelayThread::GetTraffic() {
  const auto lock = thread_.PauseSteps();
  return links_.GetTraffic();
}

EmulationQuality RelayThread::TakeQuality() {
  const auto lock = thread_.PauseSteps();
  const uint64_t drop_count = socket_->GetDropCount();
  quality_.dropped_datagrams = drop_count - std::exchange(reported_drop_count_, drop_count);
  return std::exchange(quality_, {});
}

Duration RelayThread::RelayDatagrams() {
  ReceiveDatagrams();
  context_.tunnel.TakeRelayBatch(thread_index_, tunnel_batch_);
  VisitBatch(tunnel_batch_, [&](const LinkDatagram& datagram) { queue_.Push(datagram); });
  PopDueDatagrams(context_.clock, queue_, [&](const LinkDatagram& datagram, Duration lateness) {
    const ProcessLayout& server =
        context_.plan.GetLayout().GetProcess(ToNodeId(datagram.destination));
    socket_->SendDatagram(datagram.source, server.listen, datagram.data);
    quality_.RecordLateness(lateness);
  });
  socket_->Flush();
  return queue_.GetNextTime();
}

void RelayThread::ReceiveDatagrams() {
  for (size_t count = 0; count < kMaxBatchesPerStep; ++count) {
    const std::span<const RelaySocket::Datagram> batch = socket_->ReceiveBatch();
    for (const RelaySocket::Datagram& received : batch) {
      LinkDatagram sent{context_.clock.FromHostTime(received.send_time),
                        context_.hosts.FindServer(received.source), received.destination,
                        received.data};
      if (sent.source == EndpointId{} || !context_.hosts.IsEndpoint(sent.destination)) continue;
      context_.limiter.EnqueueSentDatagram(sent);
      if (context_.plan.IsServer(sent.destination)) {
        links_.TransmitDatagram(sent, conditions_, *this);
      } else {
        context_.tunnel.ForwardDatagram(sent);
      }
    }
    if (batch.size() < kDatagramBatchSize) return;
  }
}

void RelayThread::ForwardDatagram(const LinkDatagram& datagram) {
  context_.EnqueueDatagram(datagram, queue_);
}

}  // namespace localemix
