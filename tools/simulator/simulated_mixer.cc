#include "simulator/simulated_mixer.h"

#include "mixer/work_counter.h"
#include "net/event_loop.h"
#include "server/capacity_calibration.h"
#include "simulator/random_core_policy.h"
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

std::vector<Node*> SimulatedMixer::CreateNodes(const ProcessStart& start) {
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
    calibration.AddMeasurement(run.host_slowdown);
    config.host_speed = calibration.GetHostSpeed();
  }
  std::erase_if(config.controllers,
                [](const Member& member) { return member.role != MemberRole::kController; });
  const bool has_random_cores = run.has_random_cores && start.seed % 4 != 0;
  const size_t core_count = has_random_cores
                                ? 1 + start.seed % 4
                                : std::min<size_t>(run.cluster.threads_per_mixer, kMaxCoreCount);
  SetMaxWakeDelay(has_random_cores ? 300us : 0us);
  std::vector<CorePort> ports(core_count);
  for (size_t core = 0; core < core_count; ++core)
    ports[core] = {this, [this, core] { RequestPoll(core, -kNever); }};
  process_.mixer = std::make_unique<Mixer>(
      config, ports, static_cast<EpochStore&>(*this),
      has_random_cores ? std::make_unique<RandomCorePolicy>(core_count, 5s, start.seed + 1)
                       : nullptr);
  process_.cores.resize(core_count);
  std::vector<Node*> nodes(core_count);
  for (size_t core = 0; core < core_count; ++core) nodes[core] = &process_.mixer->GetCore(core);
  return nodes;
}

void SimulatedMixer::HandleTermination() {
  process_.is_draining = true;
  process_.mixer->StartDrain();
}

void SimulatedMixer::FinishPoll(size_t core_index, Duration time, TimePoint local_time) {
  const LocaleMap& map = process_.mixer->GetMap();
  if (std::exchange(process_.applied_epoch, map.GetEpoch()) != map.GetEpoch()) {
    RecordEpochEvent(EpochEvidenceKind::kApplied, map.GetEpoch(), map.GetDigest());
  }
  SyncDisk(time);
  std::optional<Duration>& interval_start = process_.cores[core_index].interval_start;
  if (!interval_start) interval_start = time;
  if (time - *interval_start < EventLoop::kUtilizationInterval) return;
  ReportUtilization(core_index, time, local_time);
  if (process_.is_draining && process_.mixer->GetControlStatus().attachment_count == 0)
    StopProcess();
}

double SimulatedMixer::EstimateControlCost() const {
  const MixerStatus status = process_.mixer->GetControlStatus();
  // Hellos and new attachments cost only their packets here.
  const double cost = EstimateMixerCost(CountControlWork(status.router, status.peers, {})) +
                      EstimateMixerCost(CountCoreWork(status));
  if (!GetEnvironment().plan.GetConfig().has_cpu_delay) return cost;
  return cost +
         kSecondsPerStreamRecord * static_cast<double>(status.peers.received_stream_records) +
         kSecondsPerReliableByte * static_cast<double>(status.peers.delivered_reliable_bytes);
}

double SimulatedMixer::TakeDecodeCost(Core& core, double decoded_frames, double listener_count) {
  process_.listener_count += listener_count - std::exchange(core.listener_count, listener_count);
  const double frame_count = decoded_frames - std::exchange(core.decoded_frames, decoded_frames);
  const double total = process_.listener_decode_cost +=
      EstimateMixerCost({.decoded_frames = frame_count}) / std::max(process_.listener_count, 1.0);
  return listener_count * (total - std::exchange(core.listener_decode_cost, total));
}

Duration SimulatedMixer::TakeBusyTime(size_t core_index) {
  const RunConfig& config = GetEnvironment().plan.GetConfig();
  Core& core = process_.cores[core_index];
  const double previous_cost = core.counted_cost + process_.counted_control_cost;
  const MixerCounters counters = process_.mixer->GetCounters(core_index);
  MixerWork work = CountCoreWork(counters);
  const double decode_cost = TakeDecodeCost(core, std::exchange(work.decoded_frames, 0),
                                            static_cast<double>(counters.listener_count));
  core.counted_cost = EstimateMixerCost(work);
  process_.counted_control_cost = EstimateControlCost();
  const double cost = config.cost_scale * (core.counted_cost + process_.counted_control_cost -
                                           previous_cost + decode_cost);
  core.interval_cost += cost;
  cpu_seconds_ += cost;
  return config.has_cpu_delay || GetThrottle().IsActive() ? FromMilliseconds(1000 * cost) : 0us;
}

void SimulatedMixer::SyncDisk(Duration time) {
  if (process_.unsynced_epoch == Epoch{} && !process_.unsynced_branches) return;
  process_.sync_time = std::min(process_.sync_time, time + kDiskSyncTime);
  if (time < process_.sync_time) return;
  stored_epoch_ = std::max(stored_epoch_, std::exchange(process_.unsynced_epoch, {}));
  stored_branches_ = std::exchange(process_.unsynced_branches, {}).value_or(stored_branches_);
  process_.sync_time = kNever;
}

void SimulatedMixer::ReportUtilization(size_t core_index, Duration time, TimePoint local_time) {
  Core& core = process_.cores[core_index];
  const Duration start = std::exchange(core.interval_start, time).value_or(time);
  const double utilization =
      std::exchange(core.interval_cost, 0) / (ToSeconds(time - start) * GetThrottle().GetShare());
  process_.mixer->SetUtilization(core_index, local_time, std::min(utilization, 1.0));
  if (utilization >= kOverloadUtilization) overloads_.push_back({GetNodeId(), start, time});
  if (time > 0s) max_utilization_ = std::max(max_utilization_, utilization);
}

}  // namespace localemix
