#include "loadtest/process_testbed.h"

#include <future>

#include "loadtest/bot_thread.h"
#include "loadtest/cluster_operator.h"
#include "loadtest/core_pinner.h"
#include "loadtest/core_reservation.h"
#include "loadtest/host_barrier.h"
#include "loadtest/host_result.h"
#include "loadtest/local_servers.h"
#include "loadtest/phase_recorder.h"
#include "loadtest/relay_thread.h"
#include "loadtest/stall_probe.h"
#include "server/config/secrets.h"

namespace localemix {
namespace {

constexpr Duration kSampleInterval = 250ms;
constexpr Duration kBotStartAllowance = 200ms;
// A smaller run may share its host with others, which would reserve the same cores.
constexpr size_t kMinPlayersForReservation = 1000;

size_t CountReservedCores(const RunPlan& plan, const HostLayout& hosts) {
  const bool is_dedicated = hosts.IsSingleHost() && !hosts.GetConfig().pins_threads &&
                            plan.GetConfig().trace.players.size() >= kMinPlayersForReservation;
  return is_dedicated ? hosts.GetThreadCount() : 0;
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
  Result<> StartRelays();
  Result<> AgreeOnTraceOrigin();
  void StartBots();
  void EndPhase();
  ResourceUsage SumUsage();
  void CollectRelayEvidence();
  void SummarizeHost();

  ClusterKeys keys_;
  HostContext context_;
  HostBarrier barrier_;
  std::optional<CoreReservation> cores_;  // From Start until StopLoad.
  std::optional<CorePinner> pinner_;
  LinkPorts ports_;  // Each moves to its thread.
  std::deque<RelayThread> relays_;
  std::optional<ClusterOperator> operator_;  // On the first host.
  LocalServers servers_;
  std::deque<BotThread> bots_;
  Duration trace_origin_{};  // On the RunClock.
  UnixTime wall_origin_{};
  ResourceUsage initial_usage_;      // At time 0.
  std::optional<StallProbe> probe_;  // From time 0 until StopLoad.
  std::optional<PhaseRecorder> phases_;
  Duration time_{};  // Of the last RunUntil.
  HostSummary summary_;
  HostResult result_;
};

Result<> ProcessTestbed::Start() {
  cores_.emplace(CountReservedCores(context_.plan, context_.hosts));
  if (context_.hosts.GetConfig().pins_threads) pinner_.emplace(cores_->GetAllCores());
  phases_.emplace(context_.plan, cores_->GetAllCores());
  for (const auto& [id, site] : context_.plan.GetSetup().mixer_sites) {
    if (context_.hosts.IsLocal(ToEndpoint(id))) summary_.mixer_ids.push_back(id);
  }
  LOCALEMIX_RETURN_IF_ERROR(StartRelays());
  LOCALEMIX_RETURN_IF_ERROR(context_.clock_synchronizer.LockClock());
  LOCALEMIX_RETURN_IF_ERROR(servers_.StartProcesses(ports_.udp_port, keys_));
  LOCALEMIX_RETURN_IF_ERROR(AgreeOnTraceOrigin());
  if (context_.hosts.GetConfig().index == 0) {
    const Result<Secrets> secrets = LoadSecrets(context_.plan.GetLayout().GetSecretsDirectory());
    if (!secrets) return MakeError(secrets.error());
    operator_.emplace(context_.plan, secrets->admin_token, [this] { return GetTime(); });
  }
  StartBots();
  return {};
}

Result<> ProcessTestbed::StartRelays() {
  const HostLayout& hosts = context_.hosts;
  Result<LinkPorts> ports = OpenLinkPorts(context_.plan, hosts);
  if (!ports) return MakeError("link emulator: " + ports.error());
  ports_ = std::move(*ports);
  ports_.ports.resize(hosts.GetThreadCount());
  Result<std::vector<UdpSocket>> tunnel_sockets;
  if (!hosts.IsSingleHost()) tunnel_sockets = HostTunnel::BindSockets(hosts);
  if (!tunnel_sockets) return MakeError(tunnel_sockets.error());

  for (size_t index = 0; index < hosts.GetRelayCount(); ++index) {
    std::optional<UdpSocket> tunnel_socket;
    if (!hosts.IsSingleHost()) tunnel_socket = std::move((*tunnel_sockets)[index]);
    relays_.emplace_back(context_, index, std::move(ports_.ports[index]), std::move(tunnel_socket),
                         keys_.peer_keys, cores_->TakeCore());
  }
  return {};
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

void ProcessTestbed::StartBots() {
  for (size_t index = 0; index < context_.plan.GetConfig().group_count; ++index) {
    const EndpointId endpoint = context_.plan.GetGroupEndpoint(index);
    if (!context_.hosts.IsLocal(endpoint)) continue;
    std::unique_ptr<LinkPort>& port = ports_.ports[context_.hosts.GetThreadIndex({}, endpoint)];
    bots_.emplace_back(context_, std::move(port), index, trace_origin_,
                       BotCredentials{keys_.token_keys, wall_origin_}, cores_->TakeCore());
  }
}

Result<> ProcessTestbed::RunUntil(Duration time) {
  do {
    context_.clock.SleepUntil(
        trace_origin_ + std::min({time, GetTime() + kSampleInterval, phases_->GetNextTime()}));
    LOCALEMIX_RETURN_IF_ERROR(servers_.SampleProcesses(GetTime()));
    if (pinner_) pinner_->PinThreads(servers_.ListProcessIds());
    while (phases_->GetNextTime() <= std::min(time, GetTime())) EndPhase();
  } while (GetTime() < time || phases_->GetNextTime() <= time);
  time_ = time;
  if (time == 0s) {
    initial_usage_ = SumUsage();
    probe_.emplace(ReadClock() - GetTime(), cores_->GetAllCores());
  }
  return {};
}

void ProcessTestbed::EndPhase() {
  EmulationQuality quality;
  for (RelayThread& relay : relays_) quality.MergeFrom(relay.TakeQuality());
  if (phases_->GetNextTime() > 0s) {
    result_.quality.MergeFrom(quality);
  } else {
    result_.quality.lost_bundles += quality.lost_bundles;
  }
  phases_->EndPhase(GetTime(), servers_.GetMonitor().GetTimes(), quality);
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
  ListenerSample& sample = summary_.listeners.emplace_back(
      ListenerSample{.time = time_, .mixer_time = servers_.GetMonitor().GetTimes().running});
  for (const NodeId id : summary_.mixer_ids)
    sample.count += observation.listener_counts.at(ToInteger(id));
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
  ResourceUsage usage{servers_.GetMonitor().GetTimes().running};
  for (RelayThread& relay : relays_)
    usage.inter_site_bytes += relay.VisitLinks(std::mem_fn(&ServerLinkEmulator::GetInterSiteBytes));
  return usage;
}

void ProcessTestbed::CollectRelayEvidence() {
  for (RelayThread& relay : relays_) {
    relay.VisitLinks([&](const ServerLinkEmulator& links) {
      for (EpochEvent citation : links.GetCitations()) {
        citation.time -= trace_origin_;
        result_.epoch_events.push_back(citation);
      }
      for (ServerDrop drop : links.GetDrops()) {
        drop.time -= trace_origin_;
        result_.server_drops.push_back(drop);
      }
      result_.traffic.peers.MergeFrom(links.GetTraffic(), -trace_origin_);
    });
  }
}

void ProcessTestbed::SummarizeHost() {
  result_.steal_percent = static_cast<float>(probe_->MeasureStealPercent());
  HostEvidence& evidence = result_.host_evidence.emplace_back();
  evidence.stalls = probe_->FinishProbe();
  const RunPlan& plan = context_.plan;
  for (const ProcessLayout& process : plan.GetLayout().processes) {
    if (context_.hosts.IsLocal(ToEndpoint(process.node_id)))
      evidence.node_ids.push_back(process.node_id);
  }
  for (size_t index = 0; index < plan.GetConfig().group_count; ++index) {
    if (!context_.hosts.IsLocal(plan.GetGroupEndpoint(index))) continue;
    for (const TracePlayer* player : plan.GetGroupPlayers(index))
      evidence.player_ids.push_back(player->id);
  }
  summary_.core_count = cores_->GetAllCores().size();
  summary_.relay_thread_count = relays_.size();
  summary_.bot_thread_count = bots_.size();
  summary_.max_stall = GetLongestStall(evidence.stalls);
  summary_.clock_error = context_.clock_synchronizer.GetMaxError();
  summary_.phases = phases_->GetPhases();
  result_.hosts = {std::move(summary_)};
}

Result<> ProcessTestbed::StopLoad() {
  SummarizeHost();
  if (operator_) operator_->StopWrites();
  result_.usage = SumUsage() - initial_usage_;
  result_.overloads = servers_.GetMonitor().GetOverloads();
  result_.peaks = servers_.GetMonitor().GetPeaks();
  CollectRelayEvidence();
  EmulationQuality bot_quality;
  for (BotThread& bots : bots_) bot_quality.MergeFrom(bots.WaitUntilEnded());
  result_.quality.MergeFrom(bot_quality);
  result_.hosts.front().downlink_lateness_p99 = bot_quality.lateness.GetPercentile(99);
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
