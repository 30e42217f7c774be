#include "loadtest/process_testbed.h"

#include <future>

#include "loadtest/bot_thread.h"
#include "loadtest/cluster_operator.h"
#include "loadtest/core_pinner.h"
#include "loadtest/core_reservation.h"
#include "loadtest/host_barrier.h"
#include "loadtest/host_probe.h"
#include "loadtest/host_result.h"
#include "loadtest/local_servers.h"
#include "loadtest/relay_thread.h"
#include "server/config/secrets.h"

namespace localemix {
namespace {

constexpr Duration kSampleInterval = 250ms;
constexpr Duration kBotStartAllowance = 200ms;
// A smaller run may share its host with others, which would reserve the same cores.
constexpr size_t kMinPlayersForReservation = 1000;

size_t CountReservedCores(const RunPlan& plan, const HostLayout& hosts) {
  const bool is_dedicated = hosts.GetConfig().addresses.size() == 1 &&
                            plan.GetConfig().trace.players.size() >= kMinPlayersForReservation;
  return is_dedicated ? hosts.GetLocalGroupCount() + hosts.GetRelayThreadCount() : 0;
}

class ProcessTestbed final : public Testbed {
 public:
  ProcessTestbed(const RunPlan& plan, HostConfig host, HostBarrier barrier)
      : keys_(DeriveClusterKeys(host.secret)),
        context_{plan, HostLayout(plan, std::move(host))},
        barrier_(std::move(barrier)),
        servers_(plan, context_.hosts) {}

  Result<> Start();

  Duration GetTime() const override { return context_.clock.ReadTime() - trace_origin_; }
  Result<> RunUntil(Duration time) override;
  Result<ClusterObservation> ObserveCluster() override;
  void SetNetworkConditions(const NetworkConditions& conditions) override;
  Result<> ControlProcesses(FaultAction action, std::span<const NodeId> node_ids) override {
    return servers_.ControlProcesses(action, node_ids);
  }
  void SetThrottle(NodeId node_id, CpuThrottle throttle) override {
    servers_.SetThrottle(node_id, throttle);
  }
  Result<> RotateKeys(Duration overlap) override;
  Result<> StopLoad() override;
  Result<RunOutcome> CollectOutcome() override;

 private:
  Result<uint16_t> StartRelays();
  Result<> AgreeOnTraceOrigin();
  Result<> StartBots();
  ResourceUsage SumUsage();

  ClusterKeys keys_;
  HostContext context_;
  HostBarrier barrier_;
  std::optional<CoreReservation> cores_;  // From Start until StopLoad.
  std::optional<CorePinner> pinner_;
  std::deque<RelayThread> relays_;
  std::optional<ClusterOperator> operator_;  // On the first host.
  LocalServers servers_;
  std::deque<BotThread> bots_;
  Duration trace_origin_{};  // On the RunClock.
  UnixTime wall_origin_{};
  ResourceUsage initial_usage_;     // At time 0.
  std::optional<HostProbe> probe_;  // From time 0 until StopLoad.
  HostResult result_;
};

Result<> ProcessTestbed::Start() {
  cores_.emplace(CountReservedCores(context_.plan, context_.hosts));
  if (context_.hosts.GetConfig().pins_threads) pinner_.emplace(cores_->GetAllCores());
  LOCALEMIX_RETURN_IF_ERROR(context_.tunnel.Start());
  LOCALEMIX_RETURN_IF_ERROR(context_.tunnel.LockClock());
  LOCALEMIX_RETURN_IF_ERROR(
      StartRelays().and_then([&](uint16_t port) { return servers_.StartProcesses(port, keys_); }));
  LOCALEMIX_RETURN_IF_ERROR(AgreeOnTraceOrigin());
  if (context_.hosts.GetConfig().index == 0) {
    const Result<Secrets> secrets = LoadSecrets(context_.plan.GetLayout().GetSecretsDirectory());
    if (!secrets) return MakeError(secrets.error());
    operator_.emplace(context_.plan, secrets->admin_token, [this] { return GetTime(); });
  }
  return StartBots();
}

Result<uint16_t> ProcessTestbed::StartRelays() {
  const HostConfig& host = context_.hosts.GetConfig();
  uint16_t port = host.relay_port;
  for (size_t index = 0; index < context_.hosts.GetRelayThreadCount(); ++index) {
    Result<std::unique_ptr<RelaySocket>> socket = RelaySocket::Bind(port);
    if (!socket) return MakeError(socket.error());
    port = (*socket)->GetPort();
    // One socket gets all datagrams of a server. The first thread shares no core with the tunnel.
    if (index == 1 && context_.hosts.GetLocalMixerCount() == 1)
      LOCALEMIX_RETURN_IF_ERROR((*socket)->SteerToFirstSocket());
    relays_.emplace_back(context_, std::move(*socket), keys_.peer_keys, index, cores_->TakeCore());
  }
  return port;
}

Result<> ProcessTestbed::AgreeOnTraceOrigin() {
  bool is_ready = true;
  LOCALEMIX_RETURN_IF_ERROR(barrier_.GatherValue(is_ready, [](bool, bool) {}));
  const Duration reserve_time = 10ms * static_cast<int64_t>(GetBotReserveSize(context_.plan) >> 20);
  trace_origin_ = context_.clock.ReadTime() + kBotStartAllowance + reserve_time +
                  context_.plan.GetConfig().settle_time;
  return barrier_.BroadcastValue(trace_origin_).map([&] {
    wall_origin_ = ReadWallClock() - GetTime();
  });
}

Result<> ProcessTestbed::StartBots() {
  for (size_t index = 0; index < context_.plan.GetConfig().group_count; ++index) {
    if (!context_.hosts.IsLocal(context_.plan.GetGroupEndpoint(index))) continue;
    Result<UdpSocket> socket = UdpSocket::Bind(MakeIpv4Address(kLoopbackIp, 0));
    if (!socket) return MakeError(socket.error());
    bots_.emplace_back(context_, std::move(*socket), index, trace_origin_,
                       BotCredentials{keys_.token_keys, wall_origin_}, cores_->TakeCore());
  }
  return {};
}

Result<> ProcessTestbed::RunUntil(Duration time) {
  do {
    context_.clock.SleepUntil(trace_origin_ + std::min(time, GetTime() + kSampleInterval));
    LOCALEMIX_RETURN_IF_ERROR(servers_.SampleProcesses(GetTime()));
    if (pinner_) pinner_->PinThreads(servers_.ListProcessIds());
  } while (GetTime() < time);
  if (time == 0s) {
    initial_usage_ = SumUsage();
    context_.tunnel.ResetPacketCount();
    probe_.emplace(ReadClock() - GetTime(), cores_->GetAllCores());
    for (RelayThread& relay : relays_) relay.TakeQuality();
  }
  return {};
}

Result<ClusterObservation> ProcessTestbed::ObserveCluster() {
  ClusterObservation observation{std::vector<uint32_t>(context_.plan.GetMixerCount() + 1)};
  for (BotThread& bots : bots_) {
    bots.VisitGroup(
        [&](const BotGroup& group) { group.CountListeners(observation.listener_counts); });
  }
  if (operator_) operator_->GetLeaders(observation);
  const auto add_counts = [](ClusterObservation& sum, ClusterObservation other) {
    std::vector<uint32_t>& counts = sum.listener_counts;
    other.listener_counts.resize(counts.size());
    std::transform(counts.begin(), counts.end(), other.listener_counts.begin(), counts.begin(),
                   std::plus());
  };
  LOCALEMIX_RETURN_IF_ERROR(barrier_.GatherValue(observation, add_counts));
  LOCALEMIX_RETURN_IF_ERROR(barrier_.BroadcastValue(observation));
  return observation;
}

void ProcessTestbed::SetNetworkConditions(const NetworkConditions& conditions) {
  servers_.SetNetworkConditions(conditions);
  context_.limiter.SetLimits(context_.clock.ReadTime(), conditions);
  for (RelayThread& relay : relays_) relay.SetNetworkConditions(conditions);
  for (BotThread& bots : bots_) {
    bots.VisitGroup([&](BotGroup& group) { group.SetNetworkConditions(conditions); });
  }
}

Result<> ProcessTestbed::RotateKeys(Duration overlap) {
  RotateClusterKeys(wall_origin_ + GetTime(), overlap, keys_);
  for (RelayThread& relay : relays_) relay.SetPeerKeys(keys_.peer_keys);
  for (BotThread& bots : bots_) {
    bots.VisitGroup([&](BotGroup& group) { group.SetTokenKeys(keys_.token_keys); });
  }
  return servers_.ReloadKeys(keys_);
}

ResourceUsage ProcessTestbed::SumUsage() {
  ResourceUsage usage{servers_.GetMonitor().GetCpuTime()};
  for (RelayThread& relay : relays_) usage.inter_site_bytes += relay.GetInterSiteBytes();
  return usage;
}

Result<> ProcessTestbed::StopLoad() {
  result_.steal_percent = static_cast<float>(probe_->MeasureStealPercent());
  result_.host_stalls = probe_->FinishProbe();
  if (operator_) operator_->StopWrites();
  result_.usage = SumUsage() - initial_usage_;
  result_.overloads = servers_.GetMonitor().GetOverloads();
  result_.peaks = servers_.GetMonitor().GetPeaks();
  result_.tunnel = context_.tunnel.GetStatistics();
  for (RelayThread& relay : relays_) {
    result_.quality.MergeFrom(relay.TakeQuality());
    for (EpochEvent citation : relay.GetCitations()) {
      citation.time -= trace_origin_;
      result_.epoch_events.push_back(citation);
    }
    result_.traffic.peers.MergeFrom(relay.GetTraffic(), -trace_origin_);
    for (ServerDrop drop : relay.GetDrops()) {
      drop.time -= trace_origin_;
      result_.server_drops.push_back(drop);
    }
  }
  for (BotThread& bots : bots_) result_.quality.MergeFrom(bots.WaitUntilEnded());
  pinner_.reset();
  cores_.reset();
  // In a crowd, each group takes seconds.
  std::vector<std::future<Result<RunOutcome>>> outcomes;
  for (BotThread& bots : bots_) {
    outcomes.push_back(std::async(std::launch::async, [&bots] {
      RunOutcome outcome;
      return bots.VisitGroup([&](BotGroup& group) { return group.AppendOutcome(outcome); })
          .map([&] { return std::move(outcome); });
    }));
  }
  for (auto& future : outcomes) {
    Result<RunOutcome> outcome = future.get();
    if (!outcome) return MakeError(outcome.error());
    result_.shard_results.push_back(std::move(outcome->evidence.shard_results.front()));
    result_.traffic.MergeFrom(outcome->traffic);
    if (!outcome->recorded_mixes.empty())
      result_.recorded_mixes = std::move(outcome->recorded_mixes);
  }
  bots_.clear();
  return {};
}

Result<RunOutcome> ProcessTestbed::CollectOutcome() {
  LOCALEMIX_RETURN_IF_ERROR(barrier_.GatherValue(result_, MergeHostResult));
  RunOutcome outcome = ToRunOutcome(std::move(result_), context_.plan.GetSetup().end_time);
  if (operator_) LOCALEMIX_RETURN_IF_ERROR(operator_->AppendEvidence(outcome.evidence));
  return outcome;
}

}  // namespace

Result<std::unique_ptr<Testbed>> StartProcessTestbed(const RunPlan& plan, HostConfig host) {
  Result<HostBarrier> barrier = HostBarrier::Connect(host);
  if (!barrier) return MakeError(barrier.error());
  auto testbed = std::make_unique<ProcessTestbed>(plan, std::move(host), std::move(*barrier));
  LOCALEMIX_RETURN_IF_ERROR(testbed->Start());
  return testbed;
}

}  // namespace localemix
