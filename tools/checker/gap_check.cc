#include "checker/gap_check.h"

#include <set>

#include "checker/required_frames.h"
#include "checker/thresholds.h"

namespace localemix {
namespace {

using thresholds::kMaxGap;

// Returns when no gap is possible: a mix with a required frame plays, or no mixer is reachable.
IntervalList FindCoveredTimes(const RunFacts& facts, const PlayerFacts& listener,
                              std::span<const PairAudit> pairs) {
  std::vector<Interval> times = listener.is_checked ? IntervalList{} : listener.history.play_times;
  std::ranges::copy(facts.FindOutageTimes(listener), std::back_inserter(times));
  for (const PairAudit& pair : pairs) {
    for (const AuditedRun& run : pair.required_runs) {
      if (!run.played) continue;
      const Duration delay = run.played->delay;
      times.push_back({run.frames.first_capture + delay, run.frames.last_capture + delay});
    }
  }
  return UniteIntervals(std::move(times));
}

// Appends the parts of `interval` in which a frame that the listener must hear is captured. Clients
// reach every running mixer, so a speaker is reachable whenever the pair has a route.
void AppendRequiredTimes(const RunFacts& facts, const PlayerFacts& listener, Interval interval,
                         std::vector<Interval>& times) {
  for (const PlayerFacts* speaker : facts.FindSpeakers(listener, interval)) {
    for (const CaptureRun& frames : FindRequiredFrames(facts, *speaker, listener, interval)) {
      const Interval part{std::max(interval.start, frames.first_capture),
                          std::min(interval.end, frames.last_capture + kFrameDuration)};
      if (part.start < part.end) times.push_back(part);
    }
  }
}

std::vector<const PlayerFacts*> FindRequiredSpeakers(const RunFacts& facts,
                                                     const PlayerFacts& listener, Interval gap) {
  std::vector<const PlayerFacts*> speakers = facts.FindSpeakers(listener, gap);
  std::erase_if(speakers, [&](const PlayerFacts* speaker) {
    // Frames captured later are still in transit when the gap ends, and are often what ends it.
    const Interval captures{gap.start, gap.end - facts.GetHolderRoute(*speaker, listener, gap.end) -
                                           thresholds::kRouteMargin};
    return std::ranges::none_of(
        FindRequiredFrames(facts, *speaker, listener, gap), [&](const CaptureRun& frames) {
          return captures.Overlaps({frames.first_capture, frames.last_capture});
        });
  });
  return speakers;
}

// Returns when an event of `player` can have made `gap` exceed kMaxGap. Packets in flight delay the
// start of the gap.
Interval GetCausalWindow(const RunFacts& facts, const PlayerFacts& player, Interval gap) {
  const Duration delay =
      std::min(facts.GetHolderDelay(player, gap.start), thresholds::kFailoverLookBack);
  return {gap.start - thresholds::kFailoverLookBack - delay, gap.start + kMaxGap};
}

// To the nearest live site in the middle of `gap`, without jitter and stalls.
Duration GetShortestRoundTrip(const RunFacts& facts, const PlayerFacts& player, Interval gap) {
  RouteEnd end = player.route_end;
  end.access_bound = player.trace->access_delay;
  return 2 * facts.GetNetwork(gap.start + gap.GetLength() / 2).GetLowestPositionAge(end, end);
}

size_t CountFailedHolders(const RunFacts& facts, const PlayerFacts& listener, Interval gap) {
  const PlayerHistory& history = listener.history;
  const Interval window = GetCausalWindow(facts, listener, gap);
  std::set<NodeId> mixer_ids;
  for (const Duration time : FindTimes(listener.holder_fault_times, window))
    mixer_ids.insert(history.FindEmissionRun(time)->mixer_id);
  // Only the client shows a holder that never emitted. It counts if a fault explains its failure.
  for (size_t index = 0; index < history.failover_times.size(); ++index) {
    const Duration time = history.failover_times[index];
    const NodeId mixer_id = history.failed_holders[index];
    const auto explains_failure = [&](const FaultSpan& span) {
      return span.fault.node_id == mixer_id && span.IsUnplanned() &&
             span.times.Overlaps({window.start, std::min(time, window.end)});
    };
    if (time >= window.start && time <= gap.end &&
        std::ranges::any_of(facts.GetFaults(), explains_failure))
      mixer_ids.insert(mixer_id);
  }
  return mixer_ids.size();
}

// Whether `player` joins, teleports or fails over at a round trip that explains the length of
// `gap`.
bool HasDistantTransition(const RunFacts& facts, const PlayerFacts& player, Interval gap) {
  const Duration round_trip = GetShortestRoundTrip(facts, player, gap);
  if (round_trip <= 2 * thresholds::kPositionAge || gap.GetLength() > kMaxGap + 2 * round_trip)
    return false;
  const Interval window = GetCausalWindow(facts, player, gap);
  return !FindTimes(player.holder_fault_times, window).empty() ||
         !FindTimes(player.join_times, window).empty() ||
         !FindTimes(player.teleport_times, window).empty();
}

// Whether some site can have fresh positions of the pair for less than half of kMaxGap in `gap`.
bool LacksFreshPositions(const RunFacts& facts, const PlayerFacts& speaker,
                         const PlayerFacts& listener, Interval gap) {
  Duration fresh_time{};
  for (Duration end = gap.end; end > gap.start;) {
    const InjectedNetwork& network = facts.GetNetwork(end - 1us);
    const Duration start = std::max(gap.start, network.GetStartTime());
    if (network.GetLowestPositionAge(speaker.route_end, listener.route_end) <=
        thresholds::kPositionAge)
      fresh_time += end - start;
    end = start;
  }
  return fresh_time < kMaxGap / 2;
}

// Whether the listener has played a frame of `speaker` that was captured in `gap`, before missing
// any. That speaker ends the gap, however long its frames took, and does not cause it.
bool EndsGap(std::span<const PairAudit> pairs, const PlayerFacts* speaker, Interval gap) {
  const auto pair = std::ranges::find(pairs, speaker, &PairAudit::speaker);
  if (pair == pairs.end()) return false;
  const auto run = std::ranges::find_if(pair->required_runs, [&](const AuditedRun& candidate) {
    return candidate.frames.last_capture >= gap.start;
  });
  return run != pair->required_runs.end() && run->played && run->frames.first_capture > gap.start;
}

// Names the first of the limits in docs/guarantees.md that applies to `gap`, or else its kind. The
// gap is a violation either way.
const char* SelectClause(const RunFacts& facts, const PlayerFacts& listener,
                         std::span<const PairAudit> pairs, Interval gap, bool lacks_output) {
  if (CountFailedHolders(facts, listener, gap) >= 3) return "limit_holder_failures";
  if (HasDistantTransition(facts, listener, gap)) return "limit_round_trip";
  if (lacks_output) return "no_emission";

  std::vector<const PlayerFacts*> speakers = FindRequiredSpeakers(facts, listener, gap);
  std::erase_if(speakers, [&](const PlayerFacts* speaker) { return EndsGap(pairs, speaker, gap); });
  if (speakers.empty()) return "no_required_frame";
  std::erase_if(speakers, [&](const PlayerFacts* speaker) {
    return LacksFreshPositions(facts, *speaker, listener, gap);
  });
  if (speakers.empty()) return "limit_position_age";
  std::erase_if(speakers, [&](const PlayerFacts* speaker) {
    return HasDistantTransition(facts, *speaker, gap);
  });
  return speakers.empty() ? "limit_round_trip" : "no_required_frame";
}

// Returns what shows whether physics forced `gap`: successive failures of the listener's lease
// holders, a pair of which no site can have fresh positions, or a long round trip to every mixer.
std::string DescribeCircumstances(const RunFacts& facts, const PlayerFacts& listener,
                                  Interval gap) {
  const InjectedNetwork& network = facts.GetNetwork(gap.start + gap.GetLength() / 2);
  const auto describe_player = [&](const PlayerFacts& player) {
    const Interval recent = GetCausalWindow(facts, player, gap);
    return fmt::format("{} holder faults, {} joins, {} teleports, shortest round trip {:.0f} ms",
                       FindTimes(player.holder_fault_times, recent).size(),
                       FindTimes(player.join_times, recent).size(),
                       FindTimes(player.teleport_times, recent).size(),
                       ToMilliseconds(GetShortestRoundTrip(facts, player, gap)));
  };
  const auto get_position_age = [&](const PlayerFacts* speaker) {
    return network.GetLowestPositionAge(speaker->route_end, listener.route_end);
  };
  const std::vector<const PlayerFacts*> speakers = FindRequiredSpeakers(facts, listener, gap);
  if (speakers.empty()) return describe_player(listener);
  const PlayerFacts* speaker = std::ranges::min(speakers, {}, get_position_age);
  return fmt::format(
      "{}; the closest of {} speakers is {}, with {}; that pair's positions are {:.0f} ms old at "
      "the best site",
      describe_player(listener), speakers.size(), ToInteger(speaker->GetId()),
      describe_player(*speaker), ToMilliseconds(get_position_age(speaker)));
}

// `silence` has no mix with a required frame, so other output counts only while none is required.
void CheckSilence(const RunFacts& facts, const PlayerFacts& listener,
                  std::span<const PairAudit> pairs, Interval silence, ViolationLog& log) {
  const IntervalList& output_times = listener.history.output_times;
  std::vector<Interval> uncovered = SubtractIntervals(silence, output_times);
  AppendRequiredTimes(facts, listener, silence, uncovered);
  const auto is_too_long = [](Interval gap) { return gap.GetLength() > kMaxGap; };
  for (const Interval gap : UniteIntervals(std::move(uncovered), thresholds::kPacketPeriod)) {
    if (!is_too_long(gap)) continue;
    const bool lacks_output =
        std::ranges::any_of(SubtractIntervals(gap, output_times), is_too_long);
    log.AddViolation(
        {Violation::kGapOver2s, SelectClause(facts, listener, pairs, gap, lacks_output)},
        "listener {}: from {} on mixer {} to {} on mixer {} ({})", listener.GetId(), gap.start,
        listener.history.FindLeaseHolder(gap.start), gap.end,
        listener.history.FindLeaseHolder(gap.end), DescribeCircumstances(facts, listener, gap));
  }
}

}  // namespace

void CheckGaps(const RunFacts& facts, const PlayerFacts& listener, std::span<const PairAudit> pairs,
               ViolationLog& log) {
  const IntervalList covered_times = FindCoveredTimes(facts, listener, pairs);
  for (const Interval session : listener.sessions) {
    for (const Interval silence : SubtractIntervals(session, covered_times)) {
      if (silence.GetLength() > kMaxGap) CheckSilence(facts, listener, pairs, silence, log);
    }
  }
}

}  // namespace localemix
