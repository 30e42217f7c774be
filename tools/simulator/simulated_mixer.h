#pragma once

#include "mixer/mixer.h"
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
  // Of one core, from time 0. It exceeds 1 where a real mixer would have fallen behind.
  double GetMaxUtilization() const { return max_utilization_; }
  const std::vector<MixerOverload>& GetOverloads() const { return overloads_; }

 private:
  // Costs are seconds of CPU time.
  struct Core {
    double counted_cost = 0;   // Of its counters at the last TakeBusyTime.
    double interval_cost = 0;  // Since `interval_start`, with the control's work on its thread.
    std::optional<Duration> interval_start;
    // These three are as of the last TakeDecodeCost.
    double decoded_frames = 0;
    double listener_count = 0;
    double listener_decode_cost = 0;
  };
  // What a kill loses.
  struct Process {
    std::unique_ptr<Mixer> mixer;
    std::vector<Core> cores;
    double counted_control_cost = 0;
    double listener_count = 0;
    double listener_decode_cost = 0;  // One listener's share of all decoding so far.
    Epoch applied_epoch{};
    Epoch unsynced_epoch{};
    std::optional<MapBranches> unsynced_branches;
    Duration sync_time = kNever;
    bool is_draining = false;
  };

  std::vector<Node*> CreateNodes(const ProcessStart& start) override;
  void DestroyNodes() override { process_ = {}; }
  size_t SelectThread(ByteView datagram) const override {
    return process_.mixer->SelectCore(datagram);
  }
  void WipeDisk() override {
    stored_epoch_ = {};
    stored_branches_ = {};
  }
  void HandleTermination() override;
  void FinishPoll(size_t core_index, Duration time, TimePoint local_time) override;
  Duration TakeBusyTime(size_t core_index) override;
  // Real cores divide the frames that they all need. Here the first to run decodes them, so each
  // core is charged by its share of the listeners.
  double TakeDecodeCost(Core& core, double decoded_frames, double listener_count);
  double EstimateControlCost() const;  // Since the start of the process.
  void SyncDisk(Duration time);
  void ReportUtilization(size_t core_index, Duration time, TimePoint local_time);

  void StoreEpoch(Epoch epoch) override { process_.unsynced_epoch = epoch; }
  Epoch GetStoredEpoch() const override { return stored_epoch_; }
  void StoreBranches(const MapBranches& branches, Epoch /*change_epoch*/) override {
    process_.unsynced_branches = branches;
  }
  MapBranches GetStoredBranches() const override { return stored_branches_; }

  Epoch stored_epoch_{};
  MapBranches stored_branches_;
  double cpu_seconds_ = 0;
  double max_utilization_ = 0;
  std::vector<MixerOverload> overloads_;
  Process process_;
};

}  // namespace localemix
