#pragma once

#include <functional>
#include <map>
#include <optional>

#include "server/cluster/cluster_layout.h"
#include "server/process/child_process.h"
#include "server/process/readiness.h"

namespace localemix {

// True if the process's address and configuration file are on this machine.
bool IsLocalProcess(const ClusterLayout& layout, const ProcessLayout& process);

// Asks the process.
ServerReadiness FetchReadiness(const ClusterLayout& layout, const ProcessLayout& process);

// Returns "<process> <failure>", followed by the end of the process's log.
std::string DescribeFailure(const ClusterLayout& layout, NodeId node_id, std::string_view failure);

// Runs the processes of a cluster that WriteCluster has written. None of them outlives the
// launcher, even if this process is killed. Only its const methods may run concurrently.
class Launcher {
 public:
  static constexpr Duration kStopTimeout = 40s;

  explicit Launcher(ClusterLayout layout,
                    std::filesystem::path program = GetSiblingProgram("localemix"));

  const ClusterLayout& GetLayout() const { return layout_; }
  // Starts and stops nothing. A process that `layout` lacks runs until the launcher ends.
  void SetLayout(ClusterLayout layout) { layout_ = std::move(layout); }

  // Starts every local process. Does not wait.
  Result<> StartAll();
  // Waits until every started process HasFinishedStartup. Fails, quoting the end of the process's
  // log, as soon as one has exited, after `timeout`, or once `is_cancelled` returns true.
  Result<> WaitUntilReady(Duration timeout = 60s, const std::function<bool()>& is_cancelled = {});

  // Does not wait, and does nothing if the process runs. This is also how to restart one.
  Result<> StartProcess(NodeId node_id);
  // SIGKILL. Returns once the process has exited.
  void KillProcess(NodeId node_id);
  // SIGTERM, on which a mixer drains; SIGKILL after `timeout`. Returns once it has exited.
  void StopProcess(NodeId node_id, Duration timeout = kStopTimeout);
  // StopProcess without the SIGKILL.
  void TerminateProcess(NodeId node_id, Duration timeout = kStopTimeout) const;
  // Kills the process and erases its data directory.
  Result<> WipeProcess(NodeId node_id);
  void PauseProcess(NodeId node_id);
  void ResumeProcess(NodeId node_id);
  // Does not wait. SIGHUP reloads the keys.
  void SignalProcess(NodeId node_id, int signal_number);

  // Nullopt unless the process runs or is paused. It is also the ID of its process group. The
  // sockets of an etcd member belong to a child in that group.
  std::optional<pid_t> GetProcessId(NodeId node_id) const;

 private:
  ClusterLayout layout_;
  std::filesystem::path program_;
  std::map<NodeId, ChildProcess> children_;
};

}  // namespace localemix
