#pragma once

#include <deque>
#include <shared_mutex>
#include <thread>

#include "base/rate_limiter.h"
#include "mixer/control/core_policy.h"
#include "mixer/mixer.h"
#include "net/event_loop.h"
#include "server/capacity_calibration.h"
#include "server/config/secrets.h"
#include "server/mixer_metrics.h"
#include "server/process/thread_task_runner.h"
#include "server/read_interval_policy.h"

namespace localemix {

// Runs each core of a Mixer on its own thread and socket. Every method may be called from other
// threads, and none makes a core wait.
class MixerDriver {
 public:
  // `sockets` come from BindSocketGroup. `policy` is as in Mixer.
  MixerDriver(const MixerConfig& config, std::span<UdpSocket> sockets, EpochStore& epoch_store,
              std::unique_ptr<CorePolicy> policy = nullptr);
  ~MixerDriver();

  void SetKeys(const Secrets& secrets);
  void StartDrain();
  // Repeats the calibration for as long as the host seems slow.
  void UpdateCalibration();

  MixerSnapshot GetSnapshot() const;
  bool IsHealthy() const;
  ServerReadiness GetReadiness() const;

 private:
  struct Core {
    explicit Core(UdpSocket& socket) : sink(socket), loop(socket, sink) {}

    UdpSink sink;
    EventLoop loop;
    // `snapshot_mutex_` guards these three.
    TimePoint snapshot_time = kDistantPast;
    MixerCounters counters;
    double utilization = 0;
  };

  MixerConfig CompleteConfig(MixerConfig config);
  std::vector<CorePort> MakePorts();
  void RunCore(CoreIndex index);
  void ApplyControlStatus();
  void PublishControlSnapshot(const MixerStatus& status);

  NodeId node_id_;
  // Only control tasks use these two.
  UnixTime key_expiry_;
  ReadIntervalPolicy read_policy_;
  EpochStore& epoch_store_;
  MixEngineConfig engine_config_;
  CapacityCalibration calibration_;
  RateLimiter calibration_limiter_{2s, 10};
  std::deque<Core> cores_;
  std::optional<ThreadTaskRunner> map_task_runner_;  // Stopped before `mixer_` is destroyed.
  Mixer mixer_;
  // Cores try to lock it in shared mode to write their own parts, and readers lock it exclusively.
  mutable std::shared_mutex snapshot_mutex_;
  MixerSnapshot control_snapshot_;
  std::vector<std::jthread> threads_;
};

}  // namespace localemix
