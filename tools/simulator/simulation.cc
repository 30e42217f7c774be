#include "simulator/simulation.h"

#include "bots/bot_group.h"
#include "simulator/checksum_cipher.h"
#include "simulator/simulated_control_plane.h"
#include "simulator/simulated_mixer.h"
#include "testbed/resource_usage.h"

namespace localemix {
namespace {

constexpr Duration kClusterStartTime = 5s;
constexpr Duration kFinalReadTimeout = 30s;
constexpr UnixTime kWallOrigin{1'800'000'000s};
const ChecksumCipher kChecksumCipher;

class SimulatedBots final : public LogicalProcess, private LinkSink {
 public:
  SimulatedBots(const SimulationEnvironment& environment, size_t group_index)
      : end_time_(environment.plan.GetSetup().end_time),
        group_(environment.plan, group_index,
               {environment.keys.token_keys, environment.wall_origin, environment.cipher}, *this) {}

  void RunWindow(Duration end_time, std::span<const LinkDatagram> input,
                 LinkSink& output) override {
    if (end_time > end_time_) return;
    output_ = &output;
    for (const LinkDatagram& datagram : input) group_.ReceiveDatagram(datagram);
    group_.AdvanceTo(end_time);
  }

  BotGroup& GetGroup() { return group_; }

 private:
  void ForwardDatagram(const LinkDatagram& datagram) override {
    output_->ForwardDatagram(datagram);
  }

  Duration end_time_;
  LinkSink* output_ = nullptr;
  BotGroup group_;
};

class Simulation final : public Testbed {
 public:
  Simulation(const RunPlan& plan, size_t thread_count, LeaderVisitor visit_leader);

  Duration GetTime() const override { return time_; }
  Result<> RunUntil(Duration time) override;
  Result<ClusterObservation> ObserveCluster() override;
  void SetNetworkConditions(const NetworkConditions& conditions) override;
  Result<> ControlProcesses(FaultAction action, std::span<const NodeId> node_ids) override;
  void SetThrottle(NodeId node_id, CpuThrottle throttle) override;
  Result<> RotateKeys(Duration overlap) override;
  Result<> StopLoad() override;
  Result<RunOutcome> CollectOutcome() override;

 private:
  void AddProcesses();
  void AdvanceTo(Duration time);
  ResourceUsage SumUsage() const;

  const RunPlan& plan_;
  LeaderVisitor visit_leader_;
  Duration visit_time_ = -kNever;
  SimulationEnvironment environment_;
  std::deque<SimulatedMixer> mixers_;
  SimulatedControlPlane control_plane_;
  std::deque<SimulatedBots> bots_;
  std::vector<SimulatedServer*> servers_;  // Mixers and controllers, in the order of their IDs.
  WindowScheduler scheduler_;
  Duration time_;
  ResourceUsage initial_usage_;  // At time 0.
  RunOutcome outcome_;
};

Simulation::Simulation(const RunPlan& plan, size_t thread_count, LeaderVisitor visit_leader)
    : plan_(plan),
      visit_leader_(std::move(visit_leader)),
      environment_{plan, NetworkConditions(plan), DeriveClusterKeys({}), kWallOrigin,
                   &kChecksumCipher},
      control_plane_(environment_),
      scheduler_(thread_count, plan.GetEndpointCount()),
      time_(-plan.GetConfig().settle_time - kClusterStartTime) {
  AddProcesses();
  for (SimulatedServer* server : servers_) server->ControlProcess(time_, FaultAction::kRestart);
  AdvanceTo(time_ + kClusterStartTime);
}

// Workers start with the processes that were added last, so the longest ones come last.
void Simulation::AddProcesses() {
  for (size_t index = 0; index < plan_.GetConfig().group_count; ++index) {
    scheduler_.AddProcess(bots_.emplace_back(environment_, index),
                          std::array{plan_.GetGroupEndpoint(index)});
  }
  for (const auto& [id, site] : plan_.GetSetup().mixer_sites) {
    scheduler_.AddProcess(mixers_.emplace_back(environment_, id), std::array{ToEndpoint(id)});
    servers_.push_back(&mixers_.back());
  }
  std::vector<EndpointId> controller_endpoints;
  for (SimulatedController& controller : control_plane_.GetControllers()) {
    controller_endpoints.push_back(ToEndpoint(controller.GetNodeId()));
    servers_.push_back(&controller);
  }
  scheduler_.AddProcess(control_plane_, controller_endpoints);
}

void Simulation::AdvanceTo(Duration time) {
  while (time_ < time) {
    time_ = std::min(time_ + kWindowDuration, time);
    scheduler_.RunWindow(time_);
    if (!visit_leader_ || time_ < visit_time_) continue;
    visit_time_ = time_ + 1s;
    for (SimulatedController& controller : control_plane_.GetControllers()) {
      if (controller.IsLeader()) visit_leader_(time_, controller.GetController(time_));
    }
  }
}

Result<> Simulation::RunUntil(Duration time) {
  AdvanceTo(time);
  if (time == 0s) initial_usage_ = SumUsage();
  return {};
}

Result<ClusterObservation> Simulation::ObserveCluster() {
  ClusterObservation observation{std::vector<uint32_t>(mixers_.size() + 1),
                                 control_plane_.GetLeadingController(),
                                 control_plane_.GetEtcd().GetLeader()};
  for (SimulatedBots& bots : bots_) bots.GetGroup().CountListeners(observation.listener_counts);
  return observation;
}

void Simulation::SetNetworkConditions(const NetworkConditions& conditions) {
  environment_.conditions = conditions;
  environment_.limiter.SetLimits(time_, conditions);
  for (SimulatedBots& bots : bots_) bots.GetGroup().SetNetworkConditions(conditions);
}

Result<> Simulation::ControlProcesses(FaultAction action, std::span<const NodeId> node_ids) {
  for (const NodeId id : node_ids) {
    if (ToInteger(id) <= servers_.size()) {
      servers_[ToInteger(id) - 1]->ControlProcess(time_, action);
    } else {
      control_plane_.GetEtcd().SetMemberRunning(
          id, action == FaultAction::kRestart || action == FaultAction::kResume);
    }
  }
  return {};
}

// The model of an etcd member needs no CPU time.
void Simulation::SetThrottle(NodeId node_id, CpuThrottle throttle) {
  if (ToInteger(node_id) <= servers_.size())
    servers_[ToInteger(node_id) - 1]->SetThrottle(time_, throttle);
}

Result<> Simulation::RotateKeys(Duration overlap) {
  RotateClusterKeys(kWallOrigin + time_, overlap, environment_.keys);
  for (SimulatedServer* server : servers_) server->ReloadKeys();
  for (SimulatedBots& bots : bots_) bots.GetGroup().SetTokenKeys(environment_.keys.token_keys);
  return {};
}

ResourceUsage Simulation::SumUsage() const {
  ResourceUsage usage;
  for (const SimulatedMixer& mixer : mixers_)
    usage.mixer_cpu_time += FromMilliseconds(mixer.GetCpuSeconds() * 1000);
  for (const SimulatedServer* server : servers_)
    usage.inter_site_bytes += server->GetInterSiteBytes();
  return usage;
}

Result<> Simulation::StopLoad() {
  SetUsageCosts(SumUsage() - initial_usage_, time_, outcome_.evidence.costs);
  control_plane_.StartFinalRead(outcome_.evidence.costs);
  return {};
}

Result<RunOutcome> Simulation::CollectOutcome() {
  RunEvidence& evidence = outcome_.evidence;
  evidence.is_simulated = true;
  for (const SimulatedServer* server : servers_) {
    server->AppendEpochEvents(evidence.epoch_events);
    server->GetArrivalTap().AppendArrivals(evidence.frame_arrivals);
    server->GetArrivalTap().AppendGatewayRoutes(evidence.gateway_routes);
    std::ranges::copy(server->GetDrops(), std::back_inserter(evidence.server_drops));
    outcome_.traffic.peers.MergeFrom(server->GetTraffic());
  }
  double& max_percent = outcome_.diagnostics["mixer_running_max_percent"];
  for (SimulatedMixer& mixer : mixers_) {
    max_percent = std::max(max_percent, std::round(100 * mixer.GetMaxUtilization()));
    evidence.overloads.insert(evidence.overloads.end(), mixer.GetOverloads().begin(),
                              mixer.GetOverloads().end());
    mixer.ControlProcess(time_, FaultAction::kKill);
  }
  for (SimulatedBots& bots : bots_)
    LOCALEMIX_RETURN_IF_ERROR(bots.GetGroup().AppendOutcome(outcome_));

  const Duration deadline = time_ + kFinalReadTimeout;
  while (!control_plane_.HasFinalRead() && time_ < deadline) AdvanceTo(time_ + 100ms);
  if (!control_plane_.HasFinalRead()) return MakeError("the final read of the map timed out");
  control_plane_.GetWriteLog().AppendEvidence(evidence);
  return std::move(outcome_);
}

}  // namespace

std::unique_ptr<Testbed> StartSimulation(const RunPlan& plan, size_t thread_count,
                                         LeaderVisitor visit_leader) {
  return std::make_unique<Simulation>(plan, thread_count, std::move(visit_leader));
}

}  // namespace localemix
