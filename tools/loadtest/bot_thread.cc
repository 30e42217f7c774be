#include "loadtest/bot_thread.h"

namespace localemix {
namespace {

constexpr size_t kUplinksPerFlush = 32;

TransitBounds GetTransitBounds(const RunPlan& plan, const HostLayout& hosts) {
  // Batching uses up the link delay that would otherwise hide a stall of this thread.
  constexpr size_t kMaxUnbatchedPlayers = 200;
  if (plan.GetConfig().trace.players.size() <= kMaxUnbatchedPlayers) return {kNever, kNever};
  // The tunnel needs a part of each link's delay to fill its bundles.
  if (!hosts.IsSingleHost()) return {.downlink = kNever, .uplink = 25ms};
  return {.downlink = 200us, .uplink = 3ms};
}

// An uplink has its link's delay to pass this thread's next step and then a relay's. With several
// hosts, most of that delay is left for their network.
Duration GetStepInterval(const HostContext& context, size_t group_index) {
  constexpr Duration kMinInterval = 250us;
  Duration min_delay = kNever;
  for (const TracePlayer* player : context.plan.GetGroupPlayers(group_index))
    min_delay = std::min(min_delay, context.plan.GetMinDelay(*player));
  const Duration max_interval =
      context.hosts.IsSingleHost() ? 1ms : std::clamp<Duration>(min_delay / 8, 500us, 2ms);
  return std::clamp(min_delay - kMinInterval, kMinInterval, max_interval);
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

BotThread::BotThread(HostContext& context, std::unique_ptr<LinkPort> port, size_t group_index,
                     Duration trace_origin, const BotCredentials& credentials,
                     std::optional<int> core)
    : context_(context),
      endpoint_(context.plan.GetGroupEndpoint(group_index)),
      trace_origin_(trace_origin),
      port_(std::move(port)),
      group_(context.plan, group_index, credentials, *this,
             GetTransitBounds(context.plan, context.hosts),
             [this](Duration lateness) { quality_.lateness.AddSample(lateness); }) {
  thread_.Start("bots", core, [this, interval = GetStepInterval(context, group_index)] {
    RunStep();
    return interval;
  });
}

EmulationQuality BotThread::WaitUntilEnded() {
  has_ended_.wait(false);
  const auto lock = thread_.PauseSteps();
  return quality_;
}

void BotThread::RunStep() {
  if (has_ended_) return;
  if (!reserve_) reserve_.emplace(GetBotReserveSize(context_.plan));
  const Duration end_time = context_.plan.GetSetup().end_time;
  const Duration time = std::min(context_.clock.ReadTime() - trace_origin_, end_time);
  ReceiveDatagrams();
  uplink_count_ = 0;
  is_last_step_ = time == end_time;
  group_.AdvanceTo(time);
  router_.Flush();

  if (!is_last_step_) return;
  if (port_) quality_.dropped_datagrams = port_->CountDrops();
  has_ended_ = true;
  has_ended_.notify_one();
}

void BotThread::ReceiveDatagrams() {
  if (!port_) {
    context_.inboxes[context_.hosts.GetThreadIndex({}, endpoint_)].TakeBatch(inbox_batch_);
    VisitBatch(inbox_batch_, [&](const LinkDatagram& sent) { ReceiveDatagram(sent); });
    return;
  }
  for (size_t count = 0; count < kMaxBatchesPerStep; ++count) {
    const std::span<const CapturedDatagram> batch = port_->ReceiveBatch();
    for (const CapturedDatagram& received : batch) {
      const EndpointId source = context_.hosts.FindServer(received.source);
      if (source == EndpointId{}) continue;
      LinkDatagram sent{context_.clock.FromHostTime(received.send_time), source, endpoint_,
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
  if (is_last_step_) {
    // No relay measures it, although this thread may be far behind.
    const Duration lateness = context_.plan.GetSetup().end_time - datagram.time;
    if (lateness > 0us) quality_.lateness.AddSample(lateness);
    return;
  }
  router_.ForwardDatagram(
      {datagram.time + trace_origin_, datagram.source, datagram.destination, datagram.data});
  // In a burst of visits, the datagrams of earlier ones must still leave on time.
  if (++uplink_count_ % kUplinksPerFlush == 0) router_.Flush();
}

}  // namespace localemix
