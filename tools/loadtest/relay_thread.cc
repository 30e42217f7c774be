#include "loadtest/relay_thread.h"

namespace localemix {
namespace {

// A wake-up costs as much as delivering several datagrams, so each step delivers those of an
// interval. No arrival need wake the thread: it has a timestamp, and no link is faster.
constexpr Duration kMinStepInterval = 250us;
constexpr Duration kMaxStepInterval = LatencyMatrix::kIntraCityDelay;
// Between hosts, the network adds more than this anyway. So a busy thread takes larger batches.
constexpr Duration kMaxBusyInterval = 1ms;

// For the queues, and for the sent bundles that the tunnel keeps.
size_t GetReserveSize(const HostContext& context) {
  constexpr size_t kSizePerPlayer = 4 << 10;
  constexpr size_t kMaxSingleHostSize = 32 << 20;
  constexpr size_t kMaxSize = 256 << 20;
  return std::min(kSizePerPlayer * context.plan.GetConfig().trace.players.size(),
                  context.hosts.IsSingleHost() ? kMaxSingleHostSize : kMaxSize);
}

}  // namespace

RelayThread::RelayThread(HostContext& context, size_t relay_index, std::unique_ptr<LinkPort> port,
                         std::optional<UdpSocket> tunnel_socket, KeyRing peer_keys,
                         std::optional<int> core)
    : context_(context),
      relay_index_(relay_index),
      port_(std::move(port)),
      conditions_(context.plan),
      peer_keys_(std::move(peer_keys)),
      links_(context.plan, peer_keys_, GetDefaultCipher(),
             context.plan.GetConfig().seed + relay_index) {
  if (tunnel_socket) tunnel_.emplace(context, relay_index, std::move(*tunnel_socket), quality_);
  thread_.Start("relay", core, [this] { return RunStep(); });
}

void RelayThread::SetNetworkConditions(const NetworkConditions& conditions) {
  const auto lock = thread_.PauseSteps();
  conditions_ = conditions;
}

void RelayThread::SetPeerKeys(const KeyRing& peer_keys) {
  const auto lock = thread_.PauseSteps();
  peer_keys_ = peer_keys;
}

EmulationQuality RelayThread::TakeQuality() {
  const auto lock = thread_.PauseSteps();
  const uint64_t drop_count = port_->CountDrops();
  quality_.dropped_datagrams = drop_count - std::exchange(reported_drop_count_, drop_count);
  return std::exchange(quality_, {});
}

Duration RelayThread::RunStep() {
  if (!reserve_) reserve_.emplace(GetReserveSize(context_));
  step_time_ = context_.clock.ReadTime();
  ReceiveDatagrams();
  context_.inboxes[relay_index_].TakeBatch(inbox_batch_);
  VisitBatch(inbox_batch_, [&](const LinkDatagram& datagram) { ForwardDatagram(datagram); });
  if (tunnel_) {
    tunnel_->SendDueBundles(step_time_);
    tunnel_->ReceiveBundles(*this);
  }
  router_.Flush();
  DeliverDueDatagrams();
  const Duration interval =
      std::clamp(queue_.GetNextTime() - step_time_, kMinStepInterval, kMaxStepInterval);
  if (!tunnel_) return interval;
  return std::clamp(4 * (context_.clock.ReadTime() - step_time_), interval, kMaxBusyInterval);
}

void RelayThread::ReceiveDatagrams() {
  for (size_t count = 0; count < kMaxBatchesPerStep; ++count) {
    const std::span<const CapturedDatagram> batch = port_->ReceiveBatch();
    for (const CapturedDatagram& received : batch) {
      LinkDatagram sent{context_.clock.FromHostTime(received.send_time),
                        context_.hosts.FindServer(received.source), received.destination,
                        received.data};
      if (sent.source == EndpointId{} || !context_.hosts.IsEndpoint(sent.destination)) continue;
      context_.limiter.EnqueueSentDatagram(sent);
      if (context_.plan.IsServer(sent.destination)) {
        links_.TransmitDatagram(sent, conditions_, *this);
      } else {
        ForwardDatagram(sent);
      }
    }
    if (batch.size() < kDatagramBatchSize) return;
  }
}

// The clock is read once for each system call. Datagrams that become due meanwhile wait for the
// next step, so that reading goes on under overload.
void RelayThread::DeliverDueDatagrams() {
  const Duration end_time = context_.clock.ReadTime();
  while (queue_.GetNextTime() <= end_time) {
    const Duration now = context_.clock.ReadTime();
    for (size_t count = 0; count < kDatagramBatchSize && queue_.GetNextTime() <= now; ++count) {
      const std::optional<LinkDatagram> datagram = queue_.Pop();
      if (!datagram) continue;
      quality_.lateness.AddSample(now - datagram->time);
      // Like a full queue. The run is invalid by now, and stale datagrams cause further ones.
      if (now - datagram->time > EmulationQuality::kMaxLateness &&
          !context_.plan.IsServer(datagram->source))
        continue;
      const NodeId server_id = ToNodeId(datagram->destination);
      port_->SendDatagram(datagram->source, context_.plan.GetLayout().GetProcess(server_id).listen,
                          datagram->data);
    }
    port_->Flush();
  }
}

void RelayThread::ForwardDatagram(const LinkDatagram& datagram) {
  const HostLayout& hosts = context_.hosts;
  if (hosts.IsLocal(datagram.destination) && context_.plan.IsServer(datagram.destination)) {
    queue_.Push(datagram);
  } else if (hosts.GetThreadIndex(datagram.source, datagram.destination) == relay_index_) {
    tunnel_->SendDatagram(step_time_, datagram);
  } else {
    router_.ForwardDatagram(datagram);
  }
}

}  // namespace localemix
