#include "simulator/simulated_control_plane.h"

namespace localemix {
namespace {

constexpr Duration kUpdateInterval = 10ms;

}  // namespace

SimulatedControlPlane::SimulatedControlPlane(const SimulationEnvironment& environment)
    : plan_(environment.plan),
      etcd_(plan_, environment.conditions),
      write_log_(plan_.GetSetup().site_cities.front()) {
  for (const ProcessLayout& process : plan_.GetLayout().GetProcesses(ProcessRole::kController)) {
    controllers_.emplace_back(environment, process.node_id, database_);
  }
  leader_ = &controllers_.front();
}

void SimulatedControlPlane::RunWindow(Duration end_time, std::span<const LinkDatagram> input,
                                      LinkSink& output) {
  const uint32_t first_id = ToInteger(controllers_.front().GetNodeId());
  for (const LinkDatagram& datagram : input) {
    controllers_[ToInteger(datagram.destination) - first_id].EnqueueDatagram(datagram);
  }
  for (SimulatedController& controller : controllers_) controller.AdvanceTo(end_time, output);

  time_ = end_time;
  if (time_ >= next_update_time_) UpdateLeaders();
  if (time_ < next_request_time_ || !leader_->IsRunning()) return;
  next_request_time_ = time_ + kMapWriteInterval;
  if (phase_ == Phase::kWriting && !plan_.GetConfig().trace.faults.empty()) SubmitWrite();
  if (phase_ == Phase::kReading) SubmitFinalRead();
}

void SimulatedControlPlane::StartFinalRead(RunCosts& costs) {
  phase_ = Phase::kReading;
  next_request_time_ = time_ + 1s;  // Lets the last writes finish.
  if (!leader_->IsLeader()) return;
  const PlacementStatus placement = leader_->GetController(time_).GetStatus().placement;
  costs.solve_p99_ms = ToMilliseconds(placement.solve_p99);
  costs.single_owner_locale_percent = placement.single_owner_locale_percent;
}

void SimulatedControlPlane::UpdateLeaders() {
  next_update_time_ = time_ + kUpdateInterval;
  etcd_.UpdateLeader(time_);
  for (SimulatedController& controller : controllers_) {
    controller.SetStoreRoundTrip(etcd_.FindOperationTime(controller.GetNodeId()));
    if (controller.IsLeader()) leader_ = &controller;
  }
}

void SimulatedControlPlane::SubmitWrite() {
  MapWriteLog::PendingWrite write = write_log_.StartWrite(time_);
  leader_->GetController(time_).SubmitCommand(
      std::move(write.command),
      [this, index = write.index, id = leader_->GetNodeId()](const CommandResult& version) {
        if (version && phase_ != Phase::kFinished) {
          write_log_.AcknowledgeWrite(index, time_ + kWindowDuration, id, *version);
        }
      });
}

void SimulatedControlPlane::SubmitFinalRead() {
  Controller& controller = leader_->GetController(time_);
  controller.ReadLinearizably(
      [this, &controller, id = leader_->GetNodeId()](const CommandResult& result) {
        if (!result || std::exchange(phase_, Phase::kFinished) == Phase::kFinished) return;
        const LocaleMap& map = controller.GetMap();
        std::vector<NodeId> members;
        for (const Member& member : map.GetMembers()) members.push_back(member.id);
        std::vector<PlayerId> muted_players;
        for (const auto& [player_id, record] : map.GetSanctions().GetRecords()) {
          if (map.GetSanction(player_id).is_muted) muted_players.push_back(player_id);
        }
        write_log_.RecordFinalRead(time_ + kWindowDuration, id, map.GetVersion(), members,
                                   muted_players);
      });
}

}  // namespace localemix
