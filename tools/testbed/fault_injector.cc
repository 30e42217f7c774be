#include "testbed/fault_injector.h"

#include <algorithm>

namespace localemix {
namespace {

using enum FaultAction;

bool IsRecovery(FaultAction action) {
  return action == kRestart || action == kResume || action == kHeal;
}

FaultTarget MakeNodeTarget(NodeId node_id) {
  return {.kind = FaultTargetKind::kNode, .node_id = node_id};
}

}  // namespace

std::vector<Fault> ExpandFaults(const RunPlan& plan) {
  std::vector<Fault> faults;
  for (const Fault& fault : plan.GetConfig().trace.faults) {
    if (fault.action != kRollingRestart) {
      faults.push_back(fault);
      continue;
    }
    Duration time = fault.time;
    for (const ProcessLayout& process : plan.GetLayout().processes) {
      faults.push_back({time, kDrain, MakeNodeTarget(process.node_id)});
      faults.push_back({time + fault.duration * 2 / 3, kRestart, MakeNodeTarget(process.node_id)});
      time += fault.duration;
    }
  }
  SortFaults(faults);
  return faults;
}

FaultInjector::FaultInjector(const RunPlan& plan, Testbed& testbed)
    : plan_(plan), testbed_(testbed), random_(plan.GetConfig().seed), conditions_(plan) {}

Result<std::vector<FiredFault>> FaultInjector::FireFault(const Fault& fault) {
  if (fault.action == kRotateKeys) {
    return testbed_.RotateKeys(fault.duration).map([] { return std::vector<FiredFault>(); });
  }
  Result<std::vector<NodeId>> node_ids = ResolveTarget(fault);
  if (!node_ids) return MakeError(node_ids.error());

  std::vector<FiredFault> fired = FireLinkFault(fault);
  if (!IsNetworkFault(fault.action) && fault.action != kRestart) {
    for (const NodeId id : *node_ids) {
      if (EndThrottle(id)) fired.push_back({testbed_.GetTime(), kResume, id});
    }
  }
  std::erase_if(*node_ids, [&](NodeId id) { return !UpdateNodeState(id, fault.action); });
  for (const NodeId id : *node_ids) {
    conditions_.ApplyNodeFault(id, fault);
    fired.push_back({testbed_.GetTime(), fault.action, id, "", "", fault.duration});
  }
  testbed_.SetNetworkConditions(conditions_);
  if (fault.action == kThrottle) {
    for (const NodeId id : *node_ids) testbed_.SetThrottle(id, CpuThrottle(fault.percent));
  } else if (!IsNetworkFault(fault.action) && fault.action != kHeal) {
    LOCALEMIX_RETURN_IF_ERROR(testbed_.ControlProcesses(fault.action, *node_ids));
  }
  return fired;
}

Result<> FaultInjector::RestoreControlPlane() {
  LOCALEMIX_RETURN_IF_ERROR(FireFault({.action = kHeal, .target = {FaultTargetKind::kAll}}));
  for (const ProcessLayout& process : plan_.GetLayout().processes) {
    if (process.role == ProcessRole::kMixer) continue;
    for (const FaultAction action : {kResume, kRestart}) {
      LOCALEMIX_RETURN_IF_ERROR(FireFault({{}, action, MakeNodeTarget(process.node_id)}));
    }
  }
  return {};
}

std::vector<FiredFault> FaultInjector::FireLinkFault(const Fault& fault) {
  std::vector<FaultTarget> links;
  if (fault.target.kind == FaultTargetKind::kLink) {
    links = {fault.target};
    std::erase(faulty_links_, fault.target);
    if (fault.action != kHeal) faulty_links_.push_back(fault.target);
  } else if (fault.target.kind == FaultTargetKind::kAll && fault.action == kHeal) {
    links.swap(faulty_links_);
  }
  std::vector<FiredFault> fired;
  for (const FaultTarget& link : links) {
    conditions_.ApplyLinkFault({fault.time, fault.action, link, fault.duration});
    fired.push_back(
        {testbed_.GetTime(), fault.action, kNoNode, link.city, link.other_city, fault.duration});
  }
  return fired;
}

Result<std::vector<NodeId>> FaultInjector::ResolveTarget(const Fault& fault) {
  const FaultTarget& target = fault.target;
  std::vector<NodeId> node_ids;
  if (target.kind == FaultTargetKind::kAll) {
    for (const auto& [id, state] : nodes_) node_ids.push_back(id);
  } else if (target.kind == FaultTargetKind::kAllMixers) {
    for (const auto& [id, site] : plan_.GetSetup().mixer_sites) node_ids.push_back(id);
  } else if (target.kind == FaultTargetKind::kNode) {
    node_ids = {target.node_id};
  } else if (target.kind == FaultTargetKind::kCity) {
    node_ids = GetCityNodes(*plan_.GetConfig().matrix.FindCityIndex(target.city));
  } else if (IsRecovery(fault.action)) {
    // A city that was the busiest when it was killed no longer is when it restarts.
    const std::set<NodeId>& resolved = resolved_targets_[target.kind];
    node_ids.assign(resolved.begin(), resolved.end());
  } else if (target.kind != FaultTargetKind::kLink) {
    const Result<ClusterObservation> observation = testbed_.ObserveCluster();
    if (!observation) return MakeError(observation.error());
    node_ids = ResolveObservedTarget(target.kind, *observation);
    resolved_targets_[target.kind].insert(node_ids.begin(), node_ids.end());
  }
  return node_ids;
}

std::vector<NodeId> FaultInjector::ResolveObservedTarget(FaultTargetKind kind,
                                                         const ClusterObservation& observation) {
  using enum FaultTargetKind;
  const NodeId leader = observation.leading_controller;
  const size_t control_count = plan_.GetLayout().GetProcesses(ProcessRole::kController).size();
  if (kind == kLeaderCity) return GetCityNodes(plan_.GetCityIndex(leader));
  if (kind == kControlLeader) return {leader, observation.leading_etcd_member};
  if (kind == kControlMinority) return GetControlNodes(leader, (control_count - 1) / 2);
  if (kind == kControlMajority) return GetControlNodes(leader, control_count / 2 + 1);

  std::vector<NodeId> mixers;
  std::map<size_t, uint32_t> city_counts;
  for (const auto& [id, site] : plan_.GetSetup().mixer_sites) {
    if (nodes_[id].is_stopped || nodes_[id].is_paused) continue;
    mixers.push_back(id);
    city_counts[plan_.GetCityIndex(id)] += observation.listener_counts[ToInteger(id)];
  }
  if (mixers.empty()) return {};
  if (kind == kRandomMixer) return {mixers[random_() % mixers.size()]};

  const auto count_listeners = [&](NodeId id) {
    return kind == kBusiestMixer ? observation.listener_counts[ToInteger(id)]
                                 : city_counts[plan_.GetCityIndex(id)];
  };
  const NodeId busiest = *std::max_element(mixers.begin(), mixers.end(), [&](NodeId a, NodeId b) {
    return count_listeners(a) < count_listeners(b);
  });
  return kind == kBusiestMixer ? std::vector{busiest} : GetCityNodes(plan_.GetCityIndex(busiest));
}

std::vector<NodeId> FaultInjector::GetCityNodes(size_t city_index) const {
  std::vector<NodeId> node_ids;
  for (const ProcessLayout& process : plan_.GetLayout().processes) {
    if (plan_.GetCityIndex(process.node_id) == city_index) node_ids.push_back(process.node_id);
  }
  return node_ids;
}

std::vector<NodeId> FaultInjector::GetControlNodes(NodeId first_controller,
                                                   size_t site_count) const {
  const auto controllers = plan_.GetLayout().GetProcesses(ProcessRole::kController);
  const auto etcd_members = plan_.GetLayout().GetProcesses(ProcessRole::kEtcd);
  const size_t first_index = ToInteger(first_controller) - ToInteger(controllers.front().node_id);
  std::vector<NodeId> node_ids;
  for (size_t index = first_index; index < first_index + site_count; ++index) {
    node_ids.push_back(controllers[index % controllers.size()].node_id);
    node_ids.push_back(etcd_members[index % etcd_members.size()].node_id);
  }
  return node_ids;
}

bool FaultInjector::EndThrottle(NodeId node_id) {
  if (!std::exchange(nodes_[node_id].is_throttled, false)) return false;
  testbed_.SetThrottle(node_id, CpuThrottle());
  return true;
}

bool FaultInjector::UpdateNodeState(NodeId node_id, FaultAction action) {
  NodeState& node = nodes_[node_id];
  if (action == kRestart) return std::exchange(node.is_stopped, false);
  if (action == kResume) return std::exchange(node.is_paused, false);
  if (action == kHeal) return std::exchange(node.has_network_fault, false);
  if (action == kPause) return !node.is_stopped && !std::exchange(node.is_paused, true);
  if (action == kThrottle) return node.is_throttled = !node.is_stopped && !node.is_paused;
  if (IsNetworkFault(action)) return node.has_network_fault = true;
  if (action == kDrain && node.is_paused) return false;
  node.is_paused = false;
  return !std::exchange(node.is_stopped, true) || action != kDrain;
}

}  // namespace localemix
