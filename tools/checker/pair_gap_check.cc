#include "checker/pair_gap_check.h"

#include <map>

#include "checker/lease_changes.h"

namespace localemix {
namespace {

// The absent frames between two played ones.
struct Gap {
  Interval capture_times{kUnboundedTime};
  int64_t unexcused_count = 0;
  int64_t stalled_count = 0;
};

// Whether the injected delays alone bound when, and in which order, the frame reaches the mixer.
bool IsArrivalBounded(const RunFacts& facts, const PairAudit& pair, const ObservedRoute& route) {
  const PlayerFacts& speaker = *pair.speaker;
  const Interval flight = route.GetFlightTimes();
  const Interval send_times{flight.start,
                            flight.start + 2 * kFrameDuration + speaker.trace->capture_block};
  const auto is_unsteady = [&](const PlayerFacts* player) {
    return IsNearLeaseChange(*player, flight.start) ||
           facts.IsOverloaded(player->history.FindLeaseHolder(flight.start), flight);
  };
  const auto affects_route = [&](const FaultSpan& span) {
    return span.times.Overlaps(flight) && route.PassesTarget(span.fault);
  };
  return speaker.trace->jitter < kFrameDuration &&
         FindTimes(speaker.history.dropped_uplink_times, send_times).empty() &&
         std::ranges::none_of(std::array{pair.speaker, pair.listener}, is_unsteady) &&
         std::ranges::none_of(facts.GetFaults(), affects_route);
}

void CheckArrival(const RunFacts& facts, const PairAudit& pair, const AuditedRun& run,
                  ViolationLog& log) {
  const Duration time = run.frames.first_capture;
  const auto [previous, next] = pair.FindPlayedNeighbors(time);
  // On a change to a faster path, later frames overtake this one.
  if (run.outcome == FrameOutcome::kStalePosition || run.outcome == FrameOutcome::kRefusedForLoad ||
      !previous || (next && next->path != previous->path) ||
      time - previous->frames.last_capture > kFrameDuration + kCaptureTolerance ||
      !IsArrivalBounded(facts, pair,
                        {facts, *pair.speaker, *pair.listener, time, previous, next})) {
    return;
  }
  const Duration arrival_time =
      time + kFrameDuration + thresholds::kForwardingDelay +
      facts.GetRouteTaken(*pair.speaker, *pair.listener, previous->path, time) -
      facts.GetHolderDelay(*pair.listener, time);
  if (arrival_time >= previous->last_mix_time + kFrameDuration) return;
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
    if (facts.GetEvidence().is_simulated) CheckArrival(facts, pair, run, log);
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
    log.AddViolation({Violation::kPairGap, "consecutive_frames"},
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
