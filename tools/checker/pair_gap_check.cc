#include "checker/pair_gap_check.h"

#include <map>

#include "checker/lease_changes.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

// The absent frames between two played ones.
struct Gap {
  Interval capture_times{kUnboundedTime};
  int64_t unexcused_count = 0;
  int64_t stalled_count = 0;
};

// Returns when the listener's mixer had read the frame from another mixer, if it did so in order.
std::optional<Duration> FindForwardedArrival(const RunFacts& facts, const PairAudit& pair,
                                             Duration capture_time) {
  const FrameArrivals& arrivals = facts.GetEvidence().frame_arrivals;
  const auto runs =
      arrivals.find({pair.listener->history.FindLeaseHolder(capture_time), pair.speaker->GetId()});
  if (runs == arrivals.end()) return std::nullopt;
  for (const ArrivalRun& run : runs->second) {
    if (run.capture_times.Widen(kCaptureTolerance).Contains(capture_time))
      return capture_time + run.max_transit;
  }
  return std::nullopt;
}

// The same for a frame that its speaker sends to that mixer itself, over `path`. Returns nullopt
// unless the injected delays alone bound its arrival and its order.
std::optional<Duration> BoundUplinkArrival(const RunFacts& facts, const PairAudit& pair,
                                           const ObservedRoute& route, uint32_t path) {
  const PlayerFacts& speaker = *pair.speaker;
  const Interval flight = route.GetFlightTimes();
  const Interval send_times{flight.start,
                            flight.start + 2 * kFrameDuration + speaker.trace->capture_block};
  const auto affects_route = [&](const FaultSpan& span) {
    return span.times.Overlaps(flight) && route.PassesTarget(span.fault);
  };
  // Unlike the lease holder, a second uplink may be the mixer that no longer gets a copy.
  const bool may_lack_copy =
      speaker.history.FindLeaseHolder(flight.start) !=
          pair.listener->history.FindLeaseHolder(flight.start) &&
      !FindTimes(speaker.history.copy_reduction_times,
                 Interval{flight.start, flight.start}.Widen(kCaptureTolerance))
           .empty();
  if (may_lack_copy || DecodePath(path).size() > 1 || speaker.trace->jitter >= kFrameDuration ||
      !FindTimes(speaker.history.dropped_uplink_times, send_times).empty() ||
      std::ranges::any_of(facts.GetFaults(), affects_route))
    return std::nullopt;
  return flight.start + kFrameDuration + thresholds::kForwardingDelay +
         facts.GetRouteTaken(speaker, *pair.listener, path, flight.start) -
         facts.GetHolderDelay(*pair.listener, flight.start);
}

// Whether the frame's position is stale at `mix_time`, and then allows the pair to be out of range.
// Its notice need not say so, because one that overlaps it may have the reason `incomplete`.
bool HasStalePosition(const RunFacts& facts, const PairAudit& pair, Duration capture_time,
                      Duration mix_time) {
  const TracePlayer& speaker = *pair.speaker->trace;
  const auto has_teleported_by = [&](Duration time) {
    return std::ranges::any_of(speaker.waypoints, [&](const Waypoint& waypoint) {
      return waypoint.kind == MoveKind::kTeleport &&
             Interval{capture_time, time}.Contains(waypoint.time);
    });
  };
  // Each later frame that reached the mixer, up to a teleport, gave it a newer position.
  Duration pose_time = capture_time + kFrameDuration;
  while (FindForwardedArrival(facts, pair, pose_time).value_or(kUnboundedTime) < mix_time &&
         !has_teleported_by(pose_time + kFrameDuration))
    pose_time += kFrameDuration;
  const Duration age = mix_time - pose_time;
  if (age + 2 * kCaptureTolerance < thresholds::kPositionAge) return false;
  const double distance = std::max(GetDistance(speaker, *pair.listener->trace, pose_time),
                                   GetDistance(speaker, *pair.listener->trace, mix_time));
  return has_teleported_by(mix_time) || distance + GetSpeedLimit(speaker) * ToSeconds(age) >
                                            facts.GetVoiceRange(*pair.speaker, capture_time);
}

void CheckArrival(const RunFacts& facts, const PairAudit& pair, const AuditedRun& run,
                  ViolationLog& log) {
  const Duration time = run.frames.first_capture;
  const auto [previous, next] = pair.FindPlayedNeighbors(time);
  if (run.outcome == FrameOutcome::kStalePosition || run.outcome == FrameOutcome::kRefusedForLoad ||
      !previous || time - previous->frames.last_capture > kFrameDuration + kCaptureTolerance)
    return;
  const ObservedRoute route(facts, *pair.speaker, *pair.listener, time, previous, next);
  const auto is_unsteady = [&](const PlayerFacts* player) {
    return IsNearLeaseChange(*player, time) ||
           facts.IsOverloaded(player->history.FindLeaseHolder(time), route.GetFlightTimes());
  };
  // On a change to a faster path, later frames overtake this one.
  if ((next && next->path != previous->path) ||
      std::ranges::any_of(std::array{pair.speaker, pair.listener}, is_unsteady))
    return;
  const Duration arrival_time =
      std::min(FindForwardedArrival(facts, pair, time).value_or(kUnboundedTime),
               BoundUplinkArrival(facts, pair, route, previous->path).value_or(kUnboundedTime));
  const Duration mix_time = previous->last_mix_time + kFrameDuration;
  if (arrival_time >= mix_time || HasStalePosition(facts, pair, time, mix_time)) return;
  // A mixer that had released the lease by `arrival_time` was no longer the listener's.
  if (!pair.listener->history.FindSuccessors({arrival_time, arrival_time}).empty()) return;
  log.AddViolation({Violation::kPairGap, "arrived_in_time"},
                   "listener {} lacks speaker {}'s frame of {}, which reached mixer {} by {}; its "
                   "predecessor was mixed at {}",
                   pair.listener->GetId(), pair.speaker->GetId(), time,
                   pair.listener->history.FindLeaseHolder(time), arrival_time,
                   previous->last_mix_time);
}

}  // namespace

uint64_t CheckPairGaps(const RunFacts& facts, const PairAudit& pair, ViolationLog& log) {
  std::map<const PlayedRun*, Gap> gaps;  // By the preceding run.
  for (const AuditedRun& run : pair.required_runs) {
    if (run.played || IsExcused(run.excuse)) continue;
    Gap& gap = gaps[pair.FindPlayedNeighbors(run.frames.first_capture).first];
    gap.capture_times = {std::min(gap.capture_times.start, run.frames.first_capture),
                         run.frames.last_capture};
    (run.excuse == Excuse::kNone ? gap.unexcused_count : gap.stalled_count) +=
        run.frames.frame_count;
    if (facts.GetEvidence().is_simulated && !pair.is_channel) CheckArrival(facts, pair, run, log);
  }

  uint64_t stalled_gap_count = 0;
  const PlayerFacts& speaker = *pair.speaker;
  const PlayerFacts& listener = *pair.listener;
  for (const auto& [previous, gap] : gaps) {
    if (gap.unexcused_count <= thresholds::kMaxPairGapFrames) {
      if (gap.unexcused_count + gap.stalled_count > thresholds::kMaxPairGapFrames)
        ++stalled_gap_count;
      continue;
    }
    const auto [start, end] = gap.capture_times;
    log.AddViolation({Violation::kPairGap,
                      pair.is_channel ? "consecutive_channel_frames" : "consecutive_frames"},
                     "listener {} on mixer {} lacks {} unexcused frames of speaker {} on mixer {} "
                     "from {} to {} (distance {:.2f} m, holders' route {})",
                     listener.GetId(), listener.history.FindLeaseHolder(start), gap.unexcused_count,
                     speaker.GetId(), speaker.history.FindLeaseHolder(start), start, end,
                     GetDistance(*speaker.trace, *listener.trace, start),
                     facts.GetHolderRoute(speaker, listener, start));
  }
  return stalled_gap_count;
}

}  // namespace localemix
