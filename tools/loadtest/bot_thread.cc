#include "loadtest/bot_thread.h"

namespace localemix {
namespace {

constexpr size_t kUplinksPerSendCheck = 32;

TransitBounds GetTransitBounds(const RunPlan& plan, const HostLayout& hosts) {
  // Batching uses up the link delay that would otherwise hide a stall of this thread.
  constexpr size_t kMaxUnbatchedPlayers = 200;
  if (plan.GetConfig().trace.players.size() <= kMaxUnbatchedPlayers) return {kNever, kNever};
  // The tunnel needs a part of each link's delay to fill its bundles.
  if (hosts.GetConfig().addresses.size() > 1) return {.downlink = kNever, .uplink = 12ms};
  return {.downlink = 200us, .uplink = 2ms};
}

}  // namespace

size_t GetBotReserveSize(const RunPlan& plan) {
  constexpr size_t kBotSize = 64 << 10;
  constexpr size_t kPairSize = 512;
  constexpr size_t kCheckedPairSize = 4096;
  constexpr size_t kMaxSampledPairs = 300000;  // About the sum of the listener sample's budgets.
  constexpr size_t kMaxSize = 1 << 30;
  const RunConfig& config = plan.GetConfig();
  const size_t player_count = config.trace.players.size();
  const size_t checked_pair_count = plan.GetSetup().checked_listeners.size() == player_count
                                        ? config.peak_pair_count
                                        : std::min(config.peak_pair_count, kMaxSampledPairs);
  const size_t size = kBotSize * player_count + kPairSize * config.peak_pair_count +
                      kCheckedPairSize * checked_pair_count;
  return std::min(size / config.group_count, kMaxSize);
}

BotThread::BotThread(HostContext& context, UdpSocket socket, size_t group_index,
                     Duration trace_origin, const BotCredentials& credentials,
                     std::optional<int> core)
    : context_(context),
      endpoint_(context.plan.GetGroupEndpoint(group_index)),
      trace_origin_(trace_origin),
      socket_(std::move(socket)),
      sink_(socket_),
      group_(context.plan, group_index, credentials, *this,
             GetTransitBounds(context.plan, context.hosts),
             [this](Duration lateness) { quality_.RecordLateness(lateness); }) {
  thread_.Start("bots", context.clock, core, [this] { return RunStep(); });
}

EmulationQuality BotThread::WaitUntilEnded() {
  has_ended_.wait(false);
  const auto lock = thread_.PauseSteps();
  return quality_;
}

Duration BotThread::RunStep() {
  if (has_ended_) return kNever;
  if (!reserve_) reserve_.emplace(GetBotReserveSize(context_.plan));
  const Duration end_time = context_.plan.GetSetup().end_time;
  const Duration time = std::min(context_.clock.ReadTime() - trace_origin_, end_time);
  SendDueUplinks();
  ReceiveDatagrams();
  uplink_count_ = 0;
  is_last_step_ = time == end_time;
  group_.AdvanceTo(time);
  SendDueUplinks();

  has_ended_ = is_last_step_;
  if (has_ended_) {
    quality_.dropped_datagrams = socket_.GetDropCount() + sink_.GetCounters().failed_datagrams;
    has_ended_.notify_one();
  }
  return uplinks_.GetNextTime();
}

void BotThread::SendDueUplinks() {
  if (is_last_step_) return;
  PopDueDatagrams(context_.clock, uplinks_, [&](const LinkDatagram& uplink, Duration lateness) {
    if (uplink.time + lateness >= trace_origin_) quality_.RecordLateness(lateness);
    // Like a full queue. Sending is half of a thread's work, and stale packets cause more of it.
    if (lateness > EmulationQuality::kMaxLateness) return;
    sink_.Send(context_.plan.GetLayout().GetProcess(ToNodeId(uplink.destination)).listen,
               uplink.data);
  });
  sink_.Flush();
}

void BotThread::ReceiveDatagrams() {
  context_.tunnel.TakeGroupBatch(endpoint_, tunnel_batch_);
  VisitBatch(tunnel_batch_, [&](const LinkDatagram& sent) { ReceiveDatagram(sent); });
  for (size_t count = 0; count < kMaxBatchesPerStep; ++count) {
    const std::span<const ReceivedDatagram> batch = socket_.ReceiveBatch(receive_buffer_);
    for (const ReceivedDatagram& received : batch) {
      const EndpointId source = context_.hosts.FindServer(received.source);
      if (source == EndpointId{}) continue;
      // On the loopback device, the kernel stamps a datagram inside the sender's system call.
      LinkDatagram sent{context_.clock.FromHostTime(received.arrival), source, endpoint_,
                        received.data};
      context_.limiter.EnqueueSentDatagram(sent);
      ReceiveDatagram(sent);
    }
    if (batch.size() < kDatagramBatchSize) return;
  }
}

void BotThread::ReceiveDatagram(LinkDatagram sent) {
  sent.time -= trace_origin_;
  group_.ReceiveDatagram(sent);
}

void BotThread::ForwardDatagram(const LinkDatagram& datagram) {
  context_.EnqueueDatagram(
      {datagram.time + trace_origin_, datagram.source, datagram.destination, datagram.data},
      uplinks_);
  // In a burst of visits, the datagrams of earlier ones must still leave on time.
  if (++uplink_count_ % kUplinksPerSendCheck == 0) SendDueUplinks();
}

}  // namespace localemix
