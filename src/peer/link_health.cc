#include "peer/link_health.h"

namespace localemix {
namespace {

constexpr Duration kConnectTimeout = 1s;
// How long probes go unanswered, beyond one round trip, until a suspected peer has failed.
constexpr Duration kProbeTimeout = 400ms;
constexpr Duration kSessionTimeout = 5s;
// Until then, clock drift is a smaller error than the asymmetry of relayed paths.
constexpr Duration kMaxOffsetAge = 30s;

}  // namespace

void LinkHealth::SetPolicy(const LinkPolicy& policy) {
  policy_ = policy;
  if (policy.relay == kNoNode || policy.relay == relay_) return;
  relay_ = policy.relay;
  relayed_.GetCongestion() = {};
  relayed_.RequestHeartbeat();
}

void LinkHealth::ResetPaths() {
  direct_ = {};
  relayed_ = {};
}

void LinkHealth::ReceiveState(TimePoint arrival, NodeId relay, const PathState& state) {
  // The relayed path's own clock can mistake the wait in a paused relay for a long route.
  const bool has_direct_offset = arrival < direct_.GetClock().GetNewestEcho() + kMaxOffsetAge;
  if (relay != kNoNode && has_direct_offset && direct_.IsStale(arrival, state)) return;
  if (relay != kNoNode && policy_.relay == kNoNode) relay_ = relay;
  PathMonitor& path = GetPath(relay);
  path.ReceiveState(arrival, state);
  if (arrival > stall_end_) stall_duration_ = {};
  if (path.IsWorking()) {
    status_ = PeerStatus::kReachable;
    unreachable_since_ = kDistantFuture;
  }
}

void LinkHealth::ApplyHealthReport(TimePoint arrival, bool is_responding) {
  for (PathMonitor* path : {&direct_, &relayed_}) {
    if (!is_responding) {
      path->AdoptTimeout(arrival);
    } else if (!path->IsWorking()) {
      path->StartProbing();
    }
  }
}

void LinkHealth::DiscountStall(TimePoint now, Duration duration) {
  stall_end_ = now;
  if (unreachable_since_ == kDistantFuture) stall_duration_ += duration;
  direct_.DiscountStall(now, duration);
  relayed_.DiscountStall(now, duration);
}

void LinkHealth::UpdateStatus(TimePoint now, ProbeBudget& budget) {
  direct_.CheckTimeout(now);
  relayed_.CheckTimeout(now);
  const bool needs_relay =
      policy_.relay != kNoNode && (policy_.prefers_relay || !direct_.IsWorking());
  direct_.SetCoarseGrid(policy_.heartbeat_grid);
  direct_.RequestInterval(now, policy_.heartbeat_interval);
  relayed_.RequestInterval(now, needs_relay ? policy_.relayed_heartbeat_interval : kNoHeartbeats);
  direct_.ResolveRequest(now, budget);
  relayed_.ResolveRequest(now, budget);

  if (direct_.IsWorking() || relayed_.IsWorking()) return;
  unreachable_since_ = std::min(unreachable_since_, now);
  if (status_ == PeerStatus::kReachable) status_ = PeerStatus::kSuspected;
  if (now >= GetFailureTime()) status_ = PeerStatus::kFailed;
}

bool LinkHealth::HasExpired(TimePoint now) const { return now >= GetExpiryTime(); }

TimePoint LinkHealth::GetNextEvent() const {
  const TimePoint status_change =
      status_ == PeerStatus::kFailed ? GetExpiryTime() : GetFailureTime();
  return std::min({status_change, direct_.GetNextEvent(), relayed_.GetNextEvent()});
}

NodeId LinkHealth::SelectRelay() const {
  return relayed_.IsWorking() && (policy_.prefers_relay || !direct_.IsWorking()) ? GetRelay()
                                                                                 : kNoNode;
}

const ClockSync& LinkHealth::GetOffsetClock() const {
  const ClockSync& direct = direct_.GetClock();
  const ClockSync& relayed = relayed_.GetClock();
  const bool is_direct_usable =
      direct.IsSynchronized() && relayed.GetNewestEcho() < direct.GetNewestEcho() + kMaxOffsetAge;
  return is_direct_usable ? direct : relayed;
}

// A local stall delays the detection of a failure, so it counts toward the session's timeout. The
// remainder gives a working peer time to answer.
TimePoint LinkHealth::GetExpiryTime() const {
  return unreachable_since_ + std::max(kSessionTimeout - stall_duration_, kSessionTimeout / 3);
}

TimePoint LinkHealth::GetFailureTime() const {
  if (status_ == PeerStatus::kConnecting) return unreachable_since_ + kConnectTimeout;
  return unreachable_since_ + kProbeTimeout + GetOffsetClock().GetRoundTrip();
}

}  // namespace localemix
