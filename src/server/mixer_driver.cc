#include "server/mixer_driver.h"

#include <pthread.h>

#include "net/clock.h"
#include "net/heap_reserve.h"
#include "server/cpu_quota.h"

namespace localemix {
namespace {

// The mixer is unhealthy if a core or the control publishes nothing for this long.
constexpr Duration kMaxSnapshotAge = 2s;

// A thread's heap should fit into the reserve's huge pages. A larger mixer also gets larger crowds,
// whose speakers every thread reads. See journal/huge-pages.md.
size_t GetHeapReserveSize(size_t thread_count) {
  return std::clamp<size_t>(14 * thread_count, 16, 84) << 20;
}

}  // namespace

MixerDriver::MixerDriver(const MixerConfig& config, std::span<UdpSocket> sockets,
                         EpochStore& epoch_store, std::unique_ptr<CorePolicy> policy)
    : node_id_(config.node_id),
      key_expiry_(Secrets{config.token_keys, config.peer_keys}.GetKeyExpiry()),
      epoch_store_(epoch_store),
      engine_config_(config.engine),
      calibration_(sockets.size(), ReadCpuQuota()),
      cores_(sockets.begin(), sockets.end()),
      map_task_runner_(std::in_place, std::bind_front(&Mixer::PostControlTask, &mixer_)),
      mixer_(CompleteConfig(config), MakePorts(), epoch_store, std::move(policy)) {
  while (threads_.size() < cores_.size())
    threads_.emplace_back([this, index = threads_.size()] { RunCore(index); });
}

MixerDriver::~MixerDriver() {
  for (Core& core : cores_) core.loop.Stop();
  threads_.clear();
  map_task_runner_.reset();
}

void MixerDriver::SetKeys(const Secrets& secrets) {
  mixer_.PostControlTask([this, secrets] {
    mixer_.SetKeys(secrets.token_keys, secrets.peer_keys);
    key_expiry_ = secrets.GetKeyExpiry();
  });
}

void MixerDriver::StartDrain() {
  mixer_.PostControlTask([this] { mixer_.StartDrain(); });
}

void MixerDriver::UpdateCalibration() {
  if (!calibration_.IsHostSlow() || !calibration_limiter_.AdmitEvent(ReadClock())) return;
  calibration_.AddMeasurement(MeasureCostScale(engine_config_));
  mixer_.PostControlTask(
      [this, speed = calibration_.GetHostSpeed()] { mixer_.SetHostSpeed(speed); });
}

MixerSnapshot MixerDriver::GetSnapshot() const {
  const std::lock_guard lock(snapshot_mutex_);
  MixerSnapshot snapshot = control_snapshot_;
  for (const Core& core : cores_) {
    snapshot.time = std::min(snapshot.time, core.snapshot_time);
    snapshot.status += core.counters;
    snapshot.max_core_utilization = std::max(snapshot.max_core_utilization, core.utilization);
    snapshot.sinks.sent_datagrams += core.sink.GetCounters().sent_datagrams;
    snapshot.sinks.expired_datagrams += core.sink.GetCounters().expired_datagrams;
    snapshot.sinks.failed_datagrams += core.sink.GetCounters().failed_datagrams;
  }
  return snapshot;
}

bool MixerDriver::IsHealthy() const { return ReadClock() - GetSnapshot().time < kMaxSnapshotAge; }

ServerReadiness MixerDriver::GetReadiness() const {
  return IsHealthy() ? GetMixerReadiness(GetSnapshot()) : ServerReadiness::kStalled;
}

MixerConfig MixerDriver::CompleteConfig(MixerConfig config) {
  calibration_.AddMeasurement(MeasureCostScale(engine_config_));
  config.host_speed = calibration_.GetHostSpeed();
  config.read_clock = ReadClock;
  config.map_task_runner = &map_task_runner_.value();
  return config;
}

std::vector<CorePort> MixerDriver::MakePorts() {
  std::vector<CorePort> ports;
  ports.reserve(cores_.size());
  for (Core& core : cores_) ports.push_back({&core.sink, [&core] { core.loop.RequestPoll(); }});
  return ports;
}

void MixerDriver::RunCore(CoreIndex index) {
  pthread_setname_np(pthread_self(), "media");
  const HeapReserve reserve(GetHeapReserveSize(cores_.size()));
  Core& core = cores_[index];
  core.loop.SetUtilizationHandler([&](TimePoint now, double utilization) {
    mixer_.SetUtilization(index, now, utilization);
    if (index == kFirstCore) mixer_.PostControlTask([this] { ApplyControlStatus(); });
    const std::shared_lock lock(snapshot_mutex_, std::try_to_lock);
    if (!lock) return;
    core.snapshot_time = now;
    core.counters = mixer_.GetCounters(index);
    core.utilization = utilization;
  });
  core.loop.Run(mixer_.GetCore(index));
}

void MixerDriver::ApplyControlStatus() {
  const MixerStatus status = mixer_.GetControlStatus();
  cores_[kFirstCore].loop.SetReadInterval(read_policy_.ChooseInterval(
      ReadClock(), status.router.sent_frames, status.active_core_count));
  PublishControlSnapshot(status);
}

void MixerDriver::PublishControlSnapshot(const MixerStatus& status) {
  const std::shared_lock lock(snapshot_mutex_, std::try_to_lock);
  if (!lock) return;
  const Member* member = mixer_.GetMap().FindMember(node_id_);
  control_snapshot_ = {.time = ReadClock(),
                       .status = status,
                       .capacity = member == nullptr ? 0 : member->capacity,
                       .stored_epoch = epoch_store_.GetStoredEpoch(),
                       .key_expiry = key_expiry_};
}

}  // namespace localemix
