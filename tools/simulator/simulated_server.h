#pragma once

#include "simulator/frame_arrival_tap.h"
#include "testbed/cluster_keys.h"
#include "testbed/cpu_throttle.h"
#include "testbed/packet_limiter.h"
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
  mutable PacketLimiter limiter{plan};  // Each mixer uses only its own queue.
};

// The host of one process: its clock, and for each thread a socket, a Node and the wake-up pattern
// of EventLoop. Each thread has a core to itself.
class SimulatedServer : protected DatagramSink {
 public:
  SimulatedServer(const SimulationEnvironment& environment, NodeId node_id);

  void EnqueueDatagram(const LinkDatagram& datagram);
  // Runs the wake-ups before `end_time`.
  void AdvanceTo(Duration end_time, LinkSink& output);

  // Takes the actions of Testbed::ControlProcesses. The first kRestart starts the server.
  void ControlProcess(Duration time, FaultAction action);
  void SetThrottle(Duration time, CpuThrottle throttle);
  // Passes the environment's keys to the running process.
  virtual void ReloadKeys() = 0;
  // False while the process is stopped or paused.
  bool IsRunning() const { return threads_.front().node != nullptr && !is_paused_; }

  NodeId GetNodeId() const { return node_id_; }
  uint64_t GetInterSiteBytes() const { return links_.GetInterSiteBytes(); }
  const PeerTraffic& GetTraffic() const { return links_.GetTraffic(); }
  const std::vector<ServerDrop>& GetDrops() const { return links_.GetDrops(); }
  const FrameArrivalTap& GetArrivalTap() const { return arrival_tap_; }
  void AppendEpochEvents(std::vector<EpochEvent>& events) const;

 protected:
  struct ProcessStart {
    UnixTime clock_origin{};
    uint64_t seed = 0;
  };

  // Returns one node for each thread.
  virtual std::vector<Node*> CreateNodes(const ProcessStart& start) = 0;
  virtual void DestroyNodes() = 0;
  virtual size_t SelectThread(ByteView /*datagram*/) const { return 0; }
  virtual void WipeDisk() {}
  virtual void HandleTermination() { StopProcess(); }
  virtual void FinishPoll(size_t /*thread_index*/, Duration /*time*/, TimePoint /*local_time*/) {}
  // The CPU time of the work that the thread has just done.
  virtual Duration TakeBusyTime(size_t /*thread_index*/) { return {}; }

  void StopProcess();
  // Makes a node poll at `time`, or at once if that has passed.
  void RequestPoll(size_t thread_index, Duration time);
  // Each timer of a thread after the first is late by a random time of up to `delay`.
  void SetMaxWakeDelay(Duration delay) { max_wake_delay_ = delay; }
  void RecordEpochEvent(EpochEvidenceKind kind, Epoch epoch, uint64_t digest);
  const CpuThrottle& GetThrottle() const { return throttle_; }
  const SimulationEnvironment& GetEnvironment() const { return environment_; }

 private:
  struct Thread {
    DelayQueue inbox;
    Node* node = nullptr;
    Duration timer_time = kNever;
    Duration read_time{};  // Datagrams do not wake the node before this time.
    Duration busy_end{};
    bool is_poll_next = false;  // The present iteration has read its datagrams.
  };

  void DeliverDatagram(const LinkDatagram& datagram);
  void UpdateWakeTime(size_t thread_index);
  void WakeThread(size_t thread_index);
  // Returns the busy time.
  Duration ReadDatagrams(size_t thread_index);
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
  ArrivalQueue link_input_{environment_.limiter};
  std::vector<Thread> threads_{1};            // A stopped process keeps the first.
  std::vector<Duration> wake_times_{kNever};  // By thread.
  Duration max_wake_delay_{};
  LinkSink* output_ = nullptr;
  CpuThrottle throttle_;
  bool is_paused_ = false;
  Duration time_{};  // Of the last wake-up, start or resumption.
  std::optional<TimePoint> missed_deadline_;
  std::vector<EpochEvent> epoch_events_;
};

}  // namespace localemix
