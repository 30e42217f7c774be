#include "simulator/simulated_mixer.h"

#include "mixer/work_counter.h"
#include "net/event_loop.h"
#include "server/capacity_calibration.h"
#include "testbed/resource_usage.h"

namespace localemix {
namespace {

constexpr Duration kDiskSyncTime = 5ms;
// Work of the control that is negligible in a steady state, but not in mass joins and failovers.
constexpr double kSecondsPerStreamRecord = 1.2e-6;
constexpr double kSecondsPerReliableByte = 45e-9;

}  // namespace

void SimulatedMixer::RunWindow(Duration end_time, std::span<const LinkDatagram> input,
                               LinkSink& output) {
  for (const LinkDatagram& datagram : input) EnqueueDatagram(datagram);
  AdvanceTo(end_time, output);
}

void SimulatedMixer::ReloadKeys() {
  const ClusterKeys& keys = GetEnvironment().keys;
  if (process_.mixer) process_.mixer->SetKeys(keys.token_keys, keys.peer_keys);
}

Node& SimulatedMixer::CreateNode(const ProcessStart& start) {
  const SimulationEnvironment& environment = GetEnvironment();
  MixerConfig config{.node_id = GetNodeId(),
                     .controllers = environment.plan.GetLayout().GetMembers(),
                     .token_keys = environment.keys.token_keys,
                     .peer_keys = environment.keys.peer_keys,
                     .engine = environment.plan.GetConfig().cluster.engine,
                     .clock_origin = start.clock_origin,
                     .seed = start.seed,
                     .cipher = environment.cipher};
  const RunConfig& run = environment.plan.GetConfig();
  if (run.has_cpu_delay) {  // Otherwise a calibration would measure no time.
    CapacityCalibration calibration(run.cluster.threads_per_mixer);
    calibration.AddMeasurement(run.cost_scale);
    config.calibrated_capacity = calibration.GetCapacity();
  }
  std::erase_if(config.controllers,
                [](const Member& member) { return member.role != MemberRole::kController; });
  InterleavingConfig interleaving{std::min<size_t>(run.cluster.threads_per_mixer, kMaxCoreCount)};
  if (run.has_random_cores && start.seed % 4 != 0) {
    interleaving = {
        .core_count = 1 + start.seed % 4, .max_wake_delay = 300us, .migration_interval = 5s};
  }
  process_.mixer = std::make_unique<InterleavedMixer>(
      config, static_cast<DatagramSink&>(*this), static_cast<EpochStore&>(*this), interleaving);
  process_.charged_costs.resize(interleaving.core_count);
  return *process_.mixer;
}

void SimulatedMixer::HandleTermination() {
  process_.is_draining = true;
  process_.mixer->StartDrain();
}

void SimulatedMixer::FinishPoll(Duration time, TimePoint local_time) {
  const LocaleMap& map = process_.mixer->GetMap();
  if (std::exchange(process_.applied_epoch, map.GetEpoch()) != map.GetEpoch()) {
    RecordEpochEvent(EpochEvidenceKind::kApplied, map.GetEpoch(), map.GetDigest());
  }
  SyncDisk(time);
  if (!process_.charge_time) process_.charge_time = time;
  if (time - *process_.charge_time < EventLoop::kUtilizationInterval) return;
  ChargeCost(time, local_time);
  if (process_.is_draining && process_.mixer->GetStatus().attachment_count == 0) StopProcess();
}

SimulatedMixer::CoreCosts SimulatedMixer::EstimateCosts() const {
  const Mixer& mixer = *process_.mixer;
  CoreCosts costs(mixer.GetCoreCount());
  for (size_t core = 0; core < costs.size(); ++core)
    costs[core] = EstimateMixerCost(CountCoreWork(mixer.GetCounters(core))).GetTotal();
  // The first core gets the packets of peers, so it runs the control most often.
  const MixerStatus status = mixer.GetControlStatus();
  costs[kFirstCore] += EstimateMixerCost(CountControlWork(status.router, status.peers)).GetTotal() +
                       EstimateMixerCost(CountCoreWork(status)).GetTotal();
  if (GetEnvironment().plan.GetConfig().has_cpu_delay) {
    costs[kFirstCore] +=
        kSecondsPerStreamRecord * static_cast<double>(status.peers.received_stream_records) +
        kSecondsPerReliableByte * static_cast<double>(status.peers.delivered_reliable_bytes);
  }
  return costs * GetEnvironment().plan.GetConfig().cost_scale;
}

Duration SimulatedMixer::TakeBusyTime(Duration /*time*/) {
  const RunConfig& config = GetEnvironment().plan.GetConfig();
  if (!config.has_cpu_delay && !GetThrottle().IsActive()) {
    process_.delayed_costs.reset();
    return {};
  }
  // All cores share one timeline, so each waits for the slowest.
  const CoreCosts totals = EstimateCosts();
  const CoreCosts previous = std::exchange(process_.delayed_costs, totals).value_or(totals);
  return FromMilliseconds(1000 * (totals - previous).max());
}

void SimulatedMixer::SyncDisk(Duration time) {
  if (process_.unsynced_epoch == Epoch{}) return;
  process_.sync_time = std::min(process_.sync_time, time + kDiskSyncTime);
  if (time < process_.sync_time) return;
  stored_epoch_ = std::exchange(process_.unsynced_epoch, {});
  process_.sync_time = kNever;
}

void SimulatedMixer::ChargeCost(Duration time, TimePoint local_time) {
  const CoreCosts totals = EstimateCosts();
  const CoreCosts increases = totals - process_.charged_costs;
  const CoreCosts utilizations =
      increases / (ToSeconds(time - *process_.charge_time) * GetThrottle().GetShare());
  for (size_t core = 0; core < utilizations.size(); ++core)
    process_.mixer->SetUtilization(core, local_time, std::min(utilizations[core], 1.0));

  const double utilization = utilizations.max();
  if (utilization >= kOverloadUtilization) {
    overloads_.push_back({GetNodeId(), *process_.charge_time, time});
  }
  if (time > 0s) max_utilization_ = std::max(max_utilization_, utilization);
  cpu_seconds_ += increases.sum();
  process_.charged_costs = totals;
  process_.charge_time = time;
}

}  // namespace localemix
