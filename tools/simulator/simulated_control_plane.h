#pragma once

#include "simulator/etcd_model.h"
#include "simulator/simulated_controller.h"
#include "simulator/window_scheduler.h"
#include "testbed/map_writes.h"
#include "testbed/testbed.h"

namespace localemix {

// The controllers, the store that they share, and the operator who writes changes to the map.
class SimulatedControlPlane final : public LogicalProcess {
 public:
  explicit SimulatedControlPlane(const SimulationEnvironment& environment);

  void RunWindow(Duration end_time, std::span<const LinkDatagram> input, LinkSink& output) override;

  std::deque<SimulatedController>& GetControllers() { return controllers_; }
  EtcdModel& GetEtcd() { return etcd_; }
  // The leader or, during an election, the previous one.
  NodeId GetLeadingController() const { return leader_->GetNodeId(); }

  // Stops the writes, sets the solver's costs, and retries a linearizable read until it succeeds.
  void StartFinalRead(RunCosts& costs);
  bool HasFinalRead() const { return phase_ == Phase::kFinished; }
  const MapWriteLog& GetWriteLog() const { return write_log_; }

 private:
  enum class Phase { kWriting, kReading, kFinished };

  void UpdateLeaders();
  void SubmitWrite();
  void SubmitFinalRead();

  const RunPlan& plan_;
  MemoryMapDatabase database_;
  EtcdModel etcd_;
  MapWriteLog write_log_;
  std::deque<SimulatedController> controllers_;
  SimulatedController* leader_ = nullptr;
  Phase phase_ = Phase::kWriting;
  Duration time_{};
  Duration next_update_time_ = -kNever;
  Duration next_request_time_{};
};

}  // namespace localemix
