#include "simulator/simulated_controller.h"

#include "net/clock.h"

namespace localemix {
namespace {

// 200 ms for 200,000 players, which is the most that a solve should take.
constexpr Duration kSolveTimePerPlayer = 1us;

}  // namespace

void VirtualTaskRunner::RunTask(const Task& task, const Completion& completion) {
  tasks_.emplace_back(task, completion);
}

TimePoint VirtualTaskRunner::Poll(TimePoint now) {
  if (now >= completion_time_) {
    tasks_.front().second(running_task_.get());
    tasks_.pop_front();
    completion_time_ = kDistantFuture;
  }
  if (!tasks_.empty() && !running_task_.valid()) {
    completion_time_ = now + task_duration_;
    running_task_ = std::async(std::launch::async, [task = std::move(tasks_.front().first)] {
      const TimePoint start = ReadClock();
      task();
      return ReadClock() - start;
    });
  }
  return completion_time_;
}

SimulatedController::Process::Process(const ControllerConfig& config, DatagramSink& sink,
                                      MemoryMapDatabase& database, Duration solve_time)
    : store(database, Duration{}),
      task_runner(solve_time),
      controller(config, sink, store, *task_runner) {}

Controller& SimulatedController::GetController(Duration time) {
  RequestPoll(0, time);
  return process_->controller;
}

void SimulatedController::SetStoreRoundTrip(std::optional<Duration> round_trip) {
  if (!process_) return;
  process_->store.SetReachable(round_trip.has_value());
  if (round_trip) process_->store.SetRoundTrip(*round_trip);
}

void SimulatedController::ReloadKeys() {
  if (process_) process_->controller.SetKeys(GetEnvironment().keys.peer_keys);
}

std::vector<Node*> SimulatedController::CreateNodes(const ProcessStart& start) {
  const SimulationEnvironment& environment = GetEnvironment();
  const ClusterLayout& layout = environment.plan.GetLayout();
  const auto observe_epoch = [this](EpochEventKind kind, const MapVersion& version) {
    RecordEpochEvent(kind == EpochEventKind::kApplied ? EpochEvidenceKind::kApplied
                                                      : EpochEvidenceKind::kAcknowledged,
                     version.epoch, version.digest);
  };
  const ControllerConfig config{.node_id = GetNodeId(),
                                .initial_map = {layout.options.sites, layout.GetMembers(),
                                                layout.options.policy, layout.options.world},
                                .peer_keys = environment.keys.peer_keys,
                                .clock_origin = start.clock_origin,
                                .seed = start.seed,
                                .cipher = environment.cipher,
                                .epoch_observer = observe_epoch};
  process_ = std::make_unique<Process>(
      config, static_cast<DatagramSink&>(*this), database_,
      kSolveTimePerPlayer * environment.plan.GetConfig().trace.players.size());
  return {this};
}

void SimulatedController::ReceiveDatagram(TimePoint arrival, const Address& source,
                                          ByteView datagram) {
  process_->controller.ReceiveDatagram(arrival, source, datagram);
}

TimePoint SimulatedController::Poll(TimePoint now) {
  process_->task_runner->Poll(now);  // Completes a task.
  const TimePoint poll_time = process_->controller.Poll(now);
  return std::min(poll_time, process_->task_runner->Poll(now));  // Starts one.
}

}  // namespace localemix
