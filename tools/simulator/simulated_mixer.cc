#include "simulator/simulated_mixer.h"

#include "mixer/work_counter.h"
#include "net/event_loop.h"
#include "server/capacity_calibration.h"
#include "testbed/resource_usage.h"

namespace localemix {
namespace {

constexpr Duration kDiskSyncTime = 5ms;
// Serial work that is negligible in a steady state, but not in mass joins and failovers.
constexpr double kSecondsPerStreamRecord = 1.2e-6;
constexpr double kSecondsPerReliableByte = 45e-9;
// The state machine waits for workers that are further behind.
constexpr Duration kMaxJobBacklog = 10ms;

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
  process_.mixer = std::make_unique<Mixer>(config, workers_, std::vector<DatagramSink*>{this},
                                           static_cast<EpochStore&>(*this));
  return *process_.mixer;
}

void SimulatedMixer::HandleTermination() {
  process_.is_draining = true;
  process_.mixer->StartDrain();
}

void SimulatedMixer::FinishPoll(Duration time, TimePoint local_time) {
  ++process_.poll_count;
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

MixerCost SimulatedMixer::EstimateCost() const {
  const MixerStatus status = process_.mixer->GetStatus();
  MixerCost cost = EstimateMixerCost(CountWork(status, process_.poll_count));
  if (GetEnvironment().plan.GetConfig().has_cpu_delay) {
    cost.serial +=
        kSecondsPerStreamRecord * static_cast<double>(status.peers.received_stream_records) +
        kSecondsPerReliableByte * static_cast<double>(status.peers.delivered_reliable_bytes);
  }
  return cost;
}

Duration SimulatedMixer::TakeBusyTime(Duration time) {
  const RunConfig& config = GetEnvironment().plan.GetConfig();
  if (!config.has_cpu_delay && !GetThrottle().IsActive()) {
    process_.delayed_cost.reset();
    return {};
  }
  const MixerCost total = EstimateCost();
  const MixerCost cost = total - std::exchange(process_.delayed_cost, total).value_or(total);
  const auto to_busy_time = [&](const MixerCost& part) {
    return FromMilliseconds(1000 * config.cost_scale *
                            part.GetBusyTime(config.cluster.threads_per_mixer));
  };
  process_.jobs_end = GetThrottle().GetEndTime(std::max(process_.jobs_end, time),
                                               to_busy_time({.jobs = cost.GetTotal()}));
  const auto job_backlog =
      std::chrono::round<Duration>((process_.jobs_end - time) * GetThrottle().GetShare());
  return std::max(to_busy_time({cost.serial, cost.tasks}), job_backlog - kMaxJobBacklog);
}

void SimulatedMixer::SyncDisk(Duration time) {
  if (process_.unsynced_epoch == Epoch{}) return;
  process_.sync_time = std::min(process_.sync_time, time + kDiskSyncTime);
  if (time < process_.sync_time) return;
  stored_epoch_ = std::exchange(process_.unsynced_epoch, {});
  process_.sync_time = kNever;
}

void SimulatedMixer::ChargeCost(Duration time, TimePoint local_time) {
  const RunConfig& config = GetEnvironment().plan.GetConfig();
  const MixerCost cost = EstimateCost();
  const MixerCost increase = cost - process_.charged_cost;
  const double utilization = config.cost_scale *
                             increase.GetBusyTime(config.cluster.threads_per_mixer) /
                             ToSeconds(time - *process_.charge_time) / GetThrottle().GetShare();

  process_.mixer->SetUtilization(local_time, std::min(utilization, 1.0));
  if (utilization >= kOverloadUtilization) {
    overloads_.push_back({GetNodeId(), *process_.charge_time, time});
  }
  if (time > 0s) max_utilization_ = std::max(max_utilization_, utilization);
  cpu_seconds_ += config.cost_scale * increase.GetTotal();
  process_.charged_cost = cost;
  process_.charge_time = time;
}

}  // namespace localemix
