#include "testbed/random_faults.h"

#include <algorithm>

#include "workload/distributions.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

using enum FaultAction;
using enum FaultTargetKind;

constexpr Duration kFaultFreeTail = 3s;

// Repeated elements are more likely.
constexpr std::array kActions = {kKill,     kKill,         kKill,    kWipe,      kPause,
                                 kPause,    kPause,        kIsolate, kIsolate,   kDelay,
                                 kDropSent, kDropReceived, kLose,    kDuplicate, kReorder};
constexpr std::array kTargetKinds = {
    kNode, kNode,        kNode,       kBusiestMixer,  kBusiestMixer,    kCity,
    kCity, kBusiestCity, kLeaderCity, kControlLeader, kControlMinority, kControlMajority};

FaultTarget DrawTarget(FaultAction action, const ClusterOptions& cluster, Random& random) {
  if ((action == kIsolate || action == kDelay) && random() % 3 == 0) {
    return {kLink, DrawElement(random, cluster.sites), DrawElement(random, cluster.sites)};
  }
  FaultTarget target{DrawElement(random, kTargetKinds)};
  const size_t mixer_count = cluster.sites.size() * cluster.mixers_per_site;
  if (target.kind == kCity) target.city = DrawElement(random, cluster.sites);
  if (target.kind == kNode) target.node_id = static_cast<NodeId>(1 + random() % mixer_count);
  return target;
}

Fault DrawFault(Duration time, const ClusterOptions& cluster, Random& random) {
  const FaultAction action = DrawElement(random, kActions);
  Fault fault{time, action, DrawTarget(action, cluster, random)};
  if (action == kDelay) fault.duration = DrawLogUniformDuration(random, 5ms, 200ms);
  if (action == kReorder) fault.duration = DrawLogUniformDuration(random, 2ms, 50ms);
  if (action == kLose || action == kDuplicate)
    fault.percent = static_cast<double>(5 + random() % 90);
  return fault;
}

FaultAction GetRecovery(FaultAction action) {
  if (IsNetworkFault(action)) return kHeal;
  return action == kPause ? kResume : kRestart;
}

}  // namespace

void AddRandomFaults(uint64_t seed, const ClusterOptions& cluster, Trace& trace) {
  Random random(seed);
  const Duration end_time = trace.duration - kFaultFreeTail;
  trace.faults.clear();
  for (Duration time = 1s + DrawLogUniformDuration(random, 500ms, 2s); time < end_time;
       time += DrawLogUniformDuration(random, 200ms, 7s)) {
    const Fault fault = DrawFault(time, cluster, random);
    // From shorter than failure detection to many leases.
    const Duration recovery_time =
        std::min(time + DrawLogUniformDuration(random, 20ms, 8s), end_time);
    trace.faults.push_back(fault);
    trace.faults.push_back({recovery_time, GetRecovery(fault.action), fault.target});
  }
  SortFaults(trace.faults);
}

void AddRandomThrottles(uint64_t seed, const ClusterOptions& cluster, Trace& trace) {
  constexpr std::array kPercents = {1.0, 2.0, 5.0, 10.0, 20.0, 50.0};
  Random random(seed);
  const Duration end_time = trace.duration - kFaultFreeTail;
  for (Duration time = DrawUniformDuration(random, 1s, 5s); time < end_time;
       time += DrawUniformDuration(random, 1s, 7s)) {
    const FaultTarget target = DrawTarget(kThrottle, cluster, random);
    trace.faults.push_back({.time = time,
                            .action = kThrottle,
                            .target = target,
                            .percent = DrawElement(random, kPercents)});
    trace.faults.push_back(
        {std::min(time + DrawLogUniformDuration(random, 100ms, 5s), end_time), kResume, target});
  }
  SortFaults(trace.faults);
}

void AddSecondLogins(uint64_t seed, Trace& trace) {
  Random random(~seed);
  for (Duration time = DrawLogUniformDuration(random, 2s, 10s);
       time < trace.duration && !trace.players.empty();
       time += DrawLogUniformDuration(random, 2s, 10s)) {
    TracePlayer& player = trace.players[random() % trace.players.size()];
    const std::optional<Vector3> position = FindPosition(player, time);
    if (!position) continue;
    const auto next = std::find_if(player.waypoints.begin(), player.waypoints.end(),
                                   [&](const Waypoint& waypoint) { return waypoint.time > time; });
    player.waypoints.insert(
        next, {{time, *position, MoveKind::kLeave}, {time, *position, MoveKind::kJoin}});
  }
}

}  // namespace localemix
