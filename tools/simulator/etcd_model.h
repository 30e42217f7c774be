#pragma once

#include "testbed/network_conditions.h"

namespace localemix {

// The availability and latency of a simulated etcd cluster, whose data is a MemoryMapDatabase.
class EtcdModel {
 public:
  // `conditions` outlives the model.
  EtcdModel(const RunPlan& plan, const NetworkConditions& conditions);

  void SetMemberRunning(NodeId member_id, bool is_running) { members_.at(member_id) = is_running; }
  // Elects another leader, one election timeout after the last has lost its quorum.
  void UpdateLeader(Duration time);

  // The current leader or, during an election, the previous one.
  NodeId GetLeader() const { return leader_; }
  // The duration of an operation. Absent if it would fail.
  std::optional<Duration> FindOperationTime(NodeId controller_id) const;

 private:
  std::optional<Duration> FindRoundTrip(NodeId source, NodeId member_id) const;
  std::optional<Duration> FindCommitTime(NodeId leader) const;

  const NetworkConditions& conditions_;
  std::map<NodeId, bool> members_;  // Whether each runs.
  NodeId leader_;
  Duration last_quorum_time_{};
};

}  // namespace localemix
