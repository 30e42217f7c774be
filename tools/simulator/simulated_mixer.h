#pragma once

#include "mixer/mixer.h"
#include "placement/mixer_cost.h"
#include "simulator/simulated_server.h"
#include "simulator/window_scheduler.h"

namespace localemix {

// A Mixer with a simulated disk, whose utilization comes from the cost model.
class SimulatedMixer final : public SimulatedServer, public LogicalProcess, private EpochStore {
 public:
  using SimulatedServer::SimulatedServer;

  void RunWindow(Duration end_time, std::span<const LinkDatagram> input, LinkSink& output) override;
  void ReloadKeys() override;

  // Over all of its starts.
  double GetCpuSeconds() const { return cpu_seconds_; }
  // From time 0. It exceeds 1 where a real mixer would have fallen behind.
  double GetMaxUtilization() const { return max_utilization_; }
  const std::vector<MixerOverload>& GetOverloads() const { return overloads_; }

 private:
  // What a kill loses.
  struct Process {
    std::unique_ptr<Mixer> mixer;
    Epoch applied_epoch{};
    Epoch unsynced_epoch{};
    Duration sync_time = kNever;
    uint64_t poll_count = 0;
    MixerCost charged_cost;
    std::optional<Duration> charge_time;
    std::optional<MixerCost> delayed_cost;  // At the last TakeBusyTime, if work then took time.
    Duration jobs_end = -kNever;
    bool is_draining = false;
  };

  Node& CreateNode(const ProcessStart& start) override;
  void DestroyNode() override { process_ = {}; }
  void WipeDisk() override { stored_epoch_ = {}; }
  void HandleTermination() override;
  void FinishPoll(Duration time, TimePoint local_time) override;
  Duration TakeBusyTime(Duration time) override;
  MixerCost EstimateCost() const;  // Since the start of the process.
  void SyncDisk(Duration time);
  void ChargeCost(Duration time, TimePoint local_time);

  void StoreEpoch(Epoch epoch) override { process_.unsynced_epoch = epoch; }
  Epoch GetStoredEpoch() const override { return stored_epoch_; }

  WorkerPool workers_;
  Epoch stored_epoch_{};
  double cpu_seconds_ = 0;
  double max_utilization_ = 0;
  std::vector<MixerOverload> overloads_;
  Process process_;
};

}  // namespace localemix
