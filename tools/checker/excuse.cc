#include "checker/excuse.h"

#include "checker/pair_audit.h"
#include "checker/position_age.h"
#include "checker/thresholds.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

// Datagrams between servers are encrypted, so any that was dropped on the route while the frame was
// between the two players' mixers may have carried it.
bool HasServerDrop(const RunFacts& facts, const PlayerFacts& speaker, const PlayerFacts& listener,
                   const ObservedRoute& route) {
  const Duration send_time = route.GetFlightTimes().start + kFrameDuration;
  const Duration last_time =
      send_time + route.GetDelay() - listener.route_end.access_bound + thresholds::kForwardingDelay;
  return std::ranges::any_of(
      facts.FindServerDrops({send_time + speaker.trace->access_delay, last_time}),
      [&](const ServerDrop& drop) {
        return route.PassesMixer(drop.source) && route.PassesMixer(drop.destination);
      });
}

Excuse FindFaultExcuse(const RunFacts& facts, const ObservedRoute& route) {
  const Interval flight = route.GetFlightTimes();
  const Interval nearby{flight.start - thresholds::kMaxGap,
                        flight.start + std::max(thresholds::kFailoverLookBack, route.GetDelay())};
  for (const FaultSpan& span : facts.GetFaults()) {
    if (!span.IsUnplanned() || !span.times.Overlaps(nearby) || !route.PassesTarget(span.fault))
      continue;
    if (nearby.Contains(span.times.start) || nearby.Contains(span.times.end))
      return Excuse::kRouteFault;
    if (span.fault.action == FaultAction::kReorder) return Excuse::kReorder;
  }
  return Excuse::kNone;
}

// Whether a position can be stale, and the speed limits then allow the pair to be out of range.
bool HasUncertainRange(const RunFacts& facts, const PlayerFacts& speaker,
                       const PlayerFacts& listener, Duration capture_time) {
  const Interval times{capture_time, capture_time};
  const Duration speaker_age = BoundPositionAge(facts, speaker, listener, times);
  const Duration listener_age = BoundPositionAge(facts, listener, listener, times);
  if (std::max(speaker_age, listener_age) < thresholds::kPositionAge) return false;
  const double margin = GetSpeedLimit(*speaker.trace) * ToSeconds(speaker_age) +
                        GetSpeedLimit(*listener.trace) * ToSeconds(listener_age);
  double distance = GetDistance(*speaker.trace, *listener.trace, capture_time);
  // The mixer judges a frame that arrives after the listener's teleport by the destination.
  for (const Duration time :
       FindTimes(listener.teleport_times, {capture_time, capture_time + speaker_age}))
    distance = std::max(distance, GetDistance(*speaker.trace, *listener.trace, time));
  // A frame is sent from the position at its end, which follows a teleport during its capture.
  const Duration send_time = capture_time + kFrameDuration;
  if (!FindTimes(speaker.teleport_times, {capture_time, send_time}).empty())
    distance = std::max(distance, GetDistance(*speaker.trace, *listener.trace, send_time));
  return distance + margin > facts.GetVoiceRange(speaker, capture_time);
}

}  // namespace

Excuse FindRouteExcuse(const RunFacts& facts, const PairAudit& pair, const ObservedRoute& route) {
  const PlayerFacts& speaker = *pair.speaker;
  const PlayerFacts& listener = *pair.listener;
  const Interval flight = route.GetFlightTimes();
  if (HasServerDrop(facts, speaker, listener, route)) return Excuse::kInjectedLoss;
  if (const Excuse excuse = FindFaultExcuse(facts, route); excuse != Excuse::kNone) return excuse;
  if (facts.GetBestRoute(speaker, listener, flight.end) >= InjectedNetwork::kNoRoute)
    return Excuse::kNoPath;
  if (!pair.is_channel && HasUncertainRange(facts, speaker, listener, flight.start))
    return Excuse::kStalePosition;
  return route.CrossesHostStall(flight) ? Excuse::kHostStall : Excuse::kNone;
}

}  // namespace localemix
