#pragma once

#include <future>

#include "controller/controller.h"
#include "simulator/memory_map_store.h"
#include "simulator/simulated_server.h"

namespace localemix {

// Runs each task on a thread of its own, beside the simulation, and completes it after a fixed
// virtual time. The completion receives the real time that the task took.
class VirtualTaskRunner final : public TaskRunner {
 public:
  explicit VirtualTaskRunner(Duration task_duration) : task_duration_(task_duration) {}

  void RunTask(const Task& task, const Completion& completion) override;
  // Returns when it is next needed.
  TimePoint Poll(TimePoint now);

 private:
  Duration task_duration_;
  std::deque<std::pair<Task, Completion>> tasks_;
  TimePoint completion_time_ = kDistantFuture;
  std::future<Duration> running_task_;
};

class SimulatedController final : public SimulatedServer, private Node {
 public:
  SimulatedController(const SimulationEnvironment& environment, NodeId node_id,
                      MemoryMapDatabase& database)
      : SimulatedServer(environment, node_id), database_(database) {}

  // For calls from outside at `time`, while IsRunning.
  Controller& GetController(Duration time);
  bool IsLeader() const { return IsRunning() && process_->controller.IsLeader(); }
  // Absent: no etcd member with a quorum is reachable.
  void SetStoreRoundTrip(std::optional<Duration> round_trip);
  void ReloadKeys() override;

 private:
  struct Process {
    Process(const ControllerConfig& config, DatagramSink& sink, MemoryMapDatabase& database,
            Duration solve_time);
    // A running task may use the controller.
    ~Process() { task_runner.reset(); }

    MemoryMapStore store;
    std::optional<VirtualTaskRunner> task_runner;
    Controller controller;
  };

  std::vector<Node*> CreateNodes(const ProcessStart& start) override;
  void DestroyNodes() override { process_.reset(); }
  void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) override;
  TimePoint Poll(TimePoint now) override;

  MemoryMapDatabase& database_;
  std::unique_ptr<Process> process_;
};

}  // namespace localemix
