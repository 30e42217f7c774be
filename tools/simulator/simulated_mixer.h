#pragma once

#include <valarray>

#include "simulator/interleaved_mixer.h"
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
  using CoreCosts = std::valarray<double>;  // Seconds of CPU time, by core.

  // What a kill loses.
  struct Process {
    std::unique_ptr<InterleavedMixer> mixer;
    Epoch applied_epoch{};
    Epoch unsynced_epoch{};
    Duration sync_time = kNever;
    CoreCosts charged_costs;
    std::optional<Duration> charge_time;
    std::optional<CoreCosts> delayed_costs;  // At the last TakeBusyTime, if work then took time.
    bool is_draining = false;
  };

  Node& CreateNode(const ProcessStart& start) override;
  void DestroyNode() override { process_ = {}; }
  void WipeDisk() override { stored_epoch_ = {}; }
  void HandleTermination() override;
  void FinishPoll(Duration time, TimePoint local_time) override;
  Duration TakeBusyTime(Duration time) override;
  CoreCosts EstimateCosts() const;  // Since the start of the process.
  void SyncDisk(Duration time);
  void ChargeCost(Duration time, TimePoint local_time);

  void StoreEpoch(Epoch epoch) override { process_.unsynced_epoch = epoch; }
  Epoch GetStoredEpoch() const override { return stored_epoch_; }

  Epoch stored_epoch_{};
  double cpu_seconds_ = 0;
  double max_utilization_ = 0;
  std::vector<MixerOverload> overloads_;
  Process process_;
};

}  // namespace localemix
