#pragma once

#include <set>

#include "loadtest/etcd_proxy.h"
#include "loadtest/host_layout.h"
#include "loadtest/process_monitor.h"
#include "loadtest/process_throttler.h"
#include "server/cluster/launcher.h"
#include "testbed/cluster_keys.h"

namespace localemix {

// The server processes of this load host.
class LocalServers {
 public:
  LocalServers(const RunPlan& plan, const HostLayout& hosts)
      : plan_(plan), hosts_(hosts), etcd_proxy_(plan) {}

  // Writes the cluster's files, with every link emulated, and waits until the processes are ready.
  Result<> StartProcesses(uint16_t relay_port, const ClusterKeys& keys);
  // Like Testbed::ControlProcesses. Skips the nodes of other hosts.
  Result<> ControlProcesses(FaultAction action, std::span<const NodeId> node_ids);
  void SetThrottle(NodeId node_id, CpuThrottle throttle);
  Result<> ReloadKeys(const ClusterKeys& keys);
  void SetNetworkConditions(const NetworkConditions& conditions) {
    etcd_proxy_.SetNetworkConditions(conditions);
  }

  // Updates the monitor. Fails if a process has exited without a fault.
  Result<> SampleProcesses(Duration time);
  std::vector<pid_t> ListProcessIds() const;
  const ProcessMonitor& GetMonitor() const { return monitor_; }

 private:
  Result<> WriteKeys(const ClusterKeys& keys) const;
  Result<> StartProcess(NodeId node_id);
  void SignalProcess(NodeId node_id, int signal_number);

  const RunPlan& plan_;
  const HostLayout& hosts_;
  EtcdProxy etcd_proxy_;
  std::optional<Launcher> launcher_;
  std::set<NodeId> expected_nodes_;  // Those that no fault has stopped.
  ProcessMonitor monitor_;
  std::map<NodeId, ProcessThrottler> throttlers_;
};

}  // namespace localemix
