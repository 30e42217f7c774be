#include "loadtest/local_servers.h"

#include <csignal>

#include "protocol/key_file.h"
#include "server/config/secrets.h"
#include "server/process/files.h"

namespace localemix {

Result<> LocalServers::StartProcesses(uint16_t relay_port, const ClusterKeys& keys) {
  ClusterLayout layout = plan_.GetLayout();
  // A schedule can wipe most of etcd's disks, and RestoreNewestMap then follows. The check for
  // `lost_change` still covers every acknowledged change.
  layout.options.min_recovery_disks = 1;
  for (ProcessLayout& process : layout.processes) {
    if (process.role != ProcessRole::kEtcd) process.peer_address.port = relay_port;
  }
  if (hosts_.GetConfig().index == 0) LOCALEMIX_RETURN_IF_ERROR(etcd_proxy_.InterposeLinks(layout));
  LOCALEMIX_RETURN_IF_ERROR(WriteKeys(keys));
  LOCALEMIX_RETURN_IF_ERROR(WriteCluster(layout));

  launcher_.emplace(std::move(layout));
  for (const ProcessLayout& process : launcher_->GetLayout().processes) {
    if (hosts_.IsLocal(ToEndpoint(process.node_id)))
      LOCALEMIX_RETURN_IF_ERROR(StartProcess(process.node_id));
  }
  return launcher_->WaitUntilReady();
}

Result<> LocalServers::ControlProcesses(FaultAction action, std::span<const NodeId> node_ids) {
  using enum FaultAction;
  // All signals come first, so that a site fails at one instant.
  for (const NodeId id : node_ids) {
    if (action == kKill || action == kWipe) SignalProcess(id, SIGKILL);
    if (action == kDrain) SignalProcess(id, SIGTERM);
    if (action == kPause) launcher_->PauseProcess(id);
    if (action == kResume) launcher_->ResumeProcess(id);
    if (action != kPause && action != kResume) expected_nodes_.erase(id);
  }
  for (const NodeId id : node_ids) {
    if (!hosts_.IsLocal(ToEndpoint(id))) continue;
    if (action == kWipe) LOCALEMIX_RETURN_IF_ERROR(launcher_->WipeProcess(id));
    if (action == kRestart) {
      launcher_->KillProcess(id);
      LOCALEMIX_RETURN_IF_ERROR(StartProcess(id));
    }
  }
  return {};
}

void LocalServers::SetThrottle(NodeId node_id, CpuThrottle throttle) {
  throttlers_.erase(node_id);
  const std::optional<pid_t> process_id = launcher_->GetProcessId(node_id);
  if (process_id && throttle.IsActive()) throttlers_.try_emplace(node_id, *process_id, throttle);
}

Result<> LocalServers::ReloadKeys(const ClusterKeys& keys) {
  return WriteKeys(keys).map([&] {
    for (const Member& member : plan_.GetLayout().GetMembers()) SignalProcess(member.id, SIGHUP);
  });
}

Result<> LocalServers::SampleProcesses(Duration time) {
  for (const NodeId id : expected_nodes_) {
    const std::optional<pid_t> process_id = launcher_->GetProcessId(id);
    if (!process_id)
      return MakeError(DescribeFailure(plan_.GetLayout(), id, "exited without a fault"));
    if (ToInteger(id) > plan_.GetMixerCount()) continue;
    const auto throttler = throttlers_.find(id);
    monitor_.SampleProcess(time, id, *process_id,
                           throttler == throttlers_.end() ? 1 : throttler->second.GetShare());
  }
  return {};
}

std::vector<pid_t> LocalServers::ListProcessIds() const {
  std::vector<pid_t> process_ids;
  for (const NodeId id : expected_nodes_) {
    if (const auto process_id = launcher_->GetProcessId(id)) process_ids.push_back(*process_id);
  }
  return process_ids;
}

Result<> LocalServers::WriteKeys(const ClusterKeys& keys) const {
  const std::filesystem::path directory = plan_.GetLayout().GetSecretsDirectory();
  return WriteFileAtomically(directory / kTokenKeysFile, FormatKeyFile(keys.token_keys))
      .and_then([&] {
        return WriteFileAtomically(directory / kPeerKeysFile, FormatKeyFile(keys.peer_keys));
      });
}

Result<> LocalServers::StartProcess(NodeId node_id) {
  return launcher_->StartProcess(node_id).map([&] {
    expected_nodes_.insert(node_id);
    etcd_proxy_.SetProcessGroup(node_id, launcher_->GetProcessId(node_id).value_or(0));
  });
}

void LocalServers::SignalProcess(NodeId node_id, int signal_number) {
  if (const std::optional<pid_t> process_id = launcher_->GetProcessId(node_id)) {
    // SIGKILL goes to the process group, which includes the child of an etcd member's supervisor.
    kill(signal_number == SIGKILL ? -*process_id : *process_id, signal_number);
  }
}

}  // namespace localemix
