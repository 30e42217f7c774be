#pragma once

#include <set>

#include "testbed/testbed.h"

namespace localemix {

// Returns the trace's faults in time order, with each kRollingRestart replaced by its steps.
std::vector<Fault> ExpandFaults(const RunPlan& plan);

// Resolves the targets of faults, applies them to a testbed, and tracks which are in force.
class FaultInjector {
 public:
  FaultInjector(const RunPlan& plan, Testbed& testbed);

  // Returns a row for each node or link that changed.
  Result<std::vector<FiredFault>> FireFault(const Fault& fault);
  // Undoes every network fault and every fault on the control plane, so that the map is readable.
  Result<> RestoreControlPlane();

 private:
  struct NodeState {
    bool is_stopped = false;
    bool is_paused = false;
    bool is_throttled = false;
    bool has_network_fault = false;
  };

  std::vector<FiredFault> FireLinkFault(const Fault& fault);
  Result<std::vector<NodeId>> ResolveTarget(const Fault& fault);
  std::vector<NodeId> ResolveObservedTarget(FaultTargetKind kind,
                                            const ClusterObservation& observation);
  std::vector<NodeId> GetCityNodes(size_t city_index) const;
  std::vector<NodeId> GetControlNodes(NodeId first_controller, size_t site_count) const;
  // Returns false if the node had none.
  bool EndThrottle(NodeId node_id);
  // Returns false if `action` has no effect on the node.
  bool UpdateNodeState(NodeId node_id, FaultAction action);

  const RunPlan& plan_;
  Testbed& testbed_;
  Random random_;
  NetworkConditions conditions_;
  std::map<NodeId, NodeState> nodes_;
  std::vector<FaultTarget> faulty_links_;
  // What each kind of target has resolved to so far.
  std::map<FaultTargetKind, std::set<NodeId>> resolved_targets_;
};

}  // namespace localemix
