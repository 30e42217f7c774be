#pragma once

#include "simulator/frame_arrival_tap.h"
#include "testbed/cluster_keys.h"
#include "testbed/cpu_throttle.h"
#include "testbed/delay_queue.h"
#include "testbed/server_link_emulator.h"
#include "workload/drifting_clock.h"

namespace localemix {

// What all simulated servers read. It changes only between windows.
struct SimulationEnvironment {
  const RunPlan& plan;
  NetworkConditions conditions;
  ClusterKeys keys;
  UnixTime wall_origin{};  // The wall-clock time at time 0 of the trace.
  const Cipher* cipher = nullptr;
};

// The host of one Node: its clock, its socket, and the wake-up pattern of EventLoop.
class SimulatedServer : protected DatagramSink {
 public:
  SimulatedServer(const SimulationEnvironment& environment, NodeId node_id);

  void EnqueueDatagram(const LinkDatagram& datagram) { inbox_.Push(datagram); }
  // Runs the wake-ups before `end_time`.
  void AdvanceTo(Duration end_time, LinkSink& output);

  // Takes the actions of Testbed::ControlProcesses. The first kRestart starts the server.
  void ControlProcess(Duration time, FaultAction action);
  void SetThrottle(Duration time, CpuThrottle throttle);
  // Passes the environment's keys to the running process.
  virtual void ReloadKeys() = 0;
  // False while the process is stopped or paused.
  bool IsRunning() const { return node_ != nullptr && !is_paused_; }

  NodeId GetNodeId() const { return node_id_; }
  uint64_t GetInterSiteBytes() const { return links_.GetInterSiteBytes(); }
  const std::vector<ServerDrop>& GetDrops() const { return links_.GetDrops(); }
  const FrameArrivalTap& GetArrivalTap() const { return arrival_tap_; }
  void AppendEpochEvents(std::vector<EpochEvent>& events) const;

 protected:
  struct ProcessStart {
    UnixTime clock_origin{};
    uint64_t seed = 0;
  };

  virtual Node& CreateNode(const ProcessStart& start) = 0;
  virtual void DestroyNode() = 0;
  virtual void WipeDisk() {}
  virtual void HandleTermination() { StopProcess(); }
  virtual void FinishPoll(Duration /*time*/, TimePoint /*local_time*/) {}
  // The CPU time that the node's work since the last call takes, if it starts at `time`.
  virtual Duration TakeBusyTime(Duration /*time*/) { return {}; }

  void StopProcess();
  // Makes the node poll at `time`, after a call from outside.
  void RequestPoll(Duration time) { timer_time_ = std::min(timer_time_, time); }
  void RecordEpochEvent(EpochEvidenceKind kind, Epoch epoch, uint64_t digest);
  const CpuThrottle& GetThrottle() const { return throttle_; }
  const SimulationEnvironment& GetEnvironment() const { return environment_; }

 private:
  Duration GetWakeTime() const;
  void WakeUp();
  // Returns the busy time.
  Duration ReadDatagrams();
  void SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) override;
  std::optional<TimePoint> TakeMissedDeadline() override {
    return std::exchange(missed_deadline_, {});
  }

  const SimulationEnvironment& environment_;
  NodeId node_id_;
  Random random_;
  DriftingClock clock_;
  std::vector<DriftingClock> past_clocks_;  // A bot may have seen only an earlier process.
  ServerLinkEmulator links_;
  FrameArrivalTap arrival_tap_{environment_.plan.GetConfig().seed, node_id_};
  DelayQueue inbox_;
  LinkSink* output_ = nullptr;
  Node* node_ = nullptr;
  CpuThrottle throttle_;
  bool is_paused_ = false;
  Duration time_{};  // Of the last wake-up, start or resumption.
  Duration timer_time_ = kNever;
  Duration read_time_{};  // Datagrams do not wake the node before this time.
  Duration busy_end_{};
  bool is_poll_next_ = false;  // The present iteration has read its datagrams.
  std::optional<TimePoint> missed_deadline_;
  std::vector<EpochEvent> epoch_events_;
};

}  // namespace localemix
