#include "testbed/random_faults.h"

#include <algorithm>
#include <cmath>

#include "base/random.h"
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

template <typename Sequence>
const auto& DrawElement(const Sequence& elements, Random& random) {
  return elements[random() % elements.size()];
}

// Log-uniform, in whole milliseconds.
Duration DrawDuration(Duration minimum, Duration maximum, Random& random) {
  const double ratio = ToMilliseconds(maximum) / ToMilliseconds(minimum);
  return std::chrono::round<std::chrono::milliseconds>(minimum *
                                                       std::pow(ratio, random.DrawFraction()));
}

FaultTarget DrawTarget(FaultAction action, const ClusterOptions& cluster, Random& random) {
  if ((action == kIsolate || action == kDelay) && random() % 3 == 0) {
    return {kLink, DrawElement(cluster.sites, random), DrawElement(cluster.sites, random)};
  }
  FaultTarget target{DrawElement(kTargetKinds, random)};
  const size_t mixer_count = cluster.sites.size() * cluster.mixers_per_site;
  if (target.kind == kCity) target.city = DrawElement(cluster.sites, random);
  if (target.kind == kNode) target.node_id = static_cast<NodeId>(1 + random() % mixer_count);
  return target;
}

Fault DrawFault(Duration time, const ClusterOptions& cluster, Random& random) {
  const FaultAction action = DrawElement(kActions, random);
  Fault fault{time, action, DrawTarget(action, cluster, random)};
  if (action == kDelay) fault.duration = DrawDuration(5ms, 200ms, random);
  if (action == kReorder) fault.duration = DrawDuration(2ms, 50ms, random);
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
  for (Duration time = 1s + DrawDuration(500ms, 2s, random); time < end_time;
       time += DrawDuration(200ms, 7s, random)) {
    const Fault fault = DrawFault(time, cluster, random);
    // From shorter than failure detection to many leases.
    const Duration recovery_time = std::min(time + DrawDuration(20ms, 8s, random), end_time);
    trace.faults.push_back(fault);
    trace.faults.push_back({recovery_time, GetRecovery(fault.action), fault.target});
  }
  SortFaults(trace.faults);
}

void AddSecondLogins(uint64_t seed, Trace& trace) {
  Random random(~seed);
  for (Duration time = DrawDuration(2s, 10s, random);
       time < trace.duration && !trace.players.empty(); time += DrawDuration(2s, 10s, random)) {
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
