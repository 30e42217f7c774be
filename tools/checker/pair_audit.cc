#include "checker/pair_audit.h"

#include <map>

#include "checker/required_frames.h"

namespace localemix {
namespace {

FrameOutcome ToOutcome(NoticeReason reason) {
  switch (reason) {
    case NoticeReason::kRefusedForLoad:
      return FrameOutcome::kRefusedForLoad;
    case NoticeReason::kLate:
      return FrameOutcome::kLate;
    case NoticeReason::kStalePosition:
      return FrameOutcome::kStalePosition;
    case NoticeReason::kIncomplete:
      return FrameOutcome::kIncomplete;
    default:
      return FrameOutcome::kUnexplained;
  }
}

using NoticeSpan = std::span<const ReceivedNotice* const>;

FrameOutcome FindCoveringNotice(NoticeSpan notices, Duration capture_time, double distance) {
  FrameOutcome outcome = FrameOutcome::kUnexplained;
  for (const ReceivedNotice* received : notices) {
    const Notice& notice = received->notice;
    if (Interval{received->start, received->end}.Contains(capture_time) &&
        (notice.speaker_id || distance >= notice.beyond_distance)) {
      outcome = std::min(outcome, ToOutcome(notice.reason));
    }
  }
  return outcome;
}

FrameOutcome ExplainAbsence(const PairAudit& pair, NoticeSpan unnamed_notices,
                            Duration capture_time) {
  const PlayerFacts& speaker = *pair.speaker;
  const PlayerFacts& listener = *pair.listener;
  if (ContainsFrame(speaker.history.lost_captures, capture_time) ||
      ContainsFrame(listener.history.GetPair(speaker.GetId()).dropped_captures, capture_time)) {
    return FrameOutcome::kInjectedLoss;
  }
  if (speaker.IsInFailoverGap(capture_time) || listener.IsInFailoverGap(capture_time)) {
    return FrameOutcome::kFailoverGap;
  }
  // A bot sends the frame in which it teleports from the destination. The client library discards
  // it.
  const Duration send_time = capture_time + kFrameDuration;
  const bool has_teleport = !FindTimes(speaker.teleport_times, {capture_time, send_time}).empty();
  const double distance =
      GetDistance(*speaker.trace, *listener.trace, has_teleport ? send_time : capture_time);
  return std::min(FindCoveringNotice(pair.notices, capture_time, distance),
                  FindCoveringNotice(unnamed_notices, capture_time, distance));
}

Excuse FindExcuse(const RunFacts& facts, const PairAudit& pair,
                  const IntervalList& unjustified_refusals, FrameOutcome outcome, Duration time) {
  if (IsExcluded(outcome)) return GetExcuse(outcome);
  if (outcome == FrameOutcome::kRefusedForLoad && !OverlapsAny(unjustified_refusals, {time, time}))
    return Excuse::kRefusal;
  const auto [previous, next] = pair.FindPlayedNeighbors(time);
  return FindRouteExcuse(facts, pair, {facts, *pair.speaker, *pair.listener, time, previous, next});
}

void MatchRequiredFrames(const RunFacts& facts, std::span<const CaptureRun> required,
                         NoticeSpan unnamed_notices, const IntervalList& unjustified_refusals,
                         PairAudit& pair) {
  auto played = pair.played_runs.begin();
  const auto end = pair.played_runs.end();
  for (const CaptureRun& frames : required) {
    const InjectedNetwork* network = &facts.GetNetwork(frames.first_capture);
    for (int64_t index = 0; index < frames.frame_count; ++index) {
      const Duration time = frames.GetCaptureTime(index);
      while (played != end && played->frames.last_capture + kCaptureTolerance < time) ++played;
      if (played != end && played->frames.first_capture - kCaptureTolerance <= time) {
        pair.AppendFrame({{time, time}, FrameOutcome::kPlayed, network, &*played});
      } else {
        const FrameOutcome outcome = ExplainAbsence(pair, unnamed_notices, time);
        const Excuse excuse = FindExcuse(facts, pair, unjustified_refusals, outcome, time);
        pair.AppendFrame({{time, time}, outcome, network, nullptr, excuse});
      }
    }
  }
}

}  // namespace

void PairAudit::AppendFrame(const AuditedRun& frame) {
  if (!required_runs.empty()) {
    AuditedRun& last = required_runs.back();
    if (last.outcome == frame.outcome && last.played == frame.played &&
        last.excuse == frame.excuse && last.network == frame.network &&
        last.frames.TryAppendFrame(frame.frames.first_capture)) {
      return;
    }
  }
  required_runs.push_back(frame);
}

std::pair<const PlayedRun*, const PlayedRun*> PairAudit::FindPlayedNeighbors(
    Duration capture_time) const {
  const auto next = std::ranges::partition_point(
      played_runs, [&](const PlayedRun& run) { return run.frames.last_capture < capture_time; });
  return {next == played_runs.begin() ? nullptr : &*std::prev(next),
          next == played_runs.end() ? nullptr : &*next};
}

std::vector<PairAudit> AuditListener(const RunFacts& facts, const PlayerFacts& listener,
                                     const IntervalList& unjustified_refusals) {
  const Interval whole_run{{}, facts.GetSetup().end_time};
  std::vector<const ReceivedNotice*> unnamed_notices;
  std::map<PlayerId, PairAudit> candidates;
  for (const PlayerFacts* speaker : facts.FindSpeakers(listener, whole_run)) {
    candidates.try_emplace(speaker->GetId());
  }
  for (const PairHistory& history : listener.history.pairs) {
    candidates[history.speaker_id].played_runs = history.played_runs;
  }
  for (const ReceivedNotice& received : listener.history.notices) {
    const std::optional<PlayerId> speaker_id = received.notice.speaker_id;
    (speaker_id ? candidates[*speaker_id].notices : unnamed_notices).push_back(&received);
  }

  std::vector<PairAudit> pairs;
  for (auto& [speaker_id, pair] : candidates) {
    pair.listener = &listener;
    pair.speaker = facts.FindPlayer(speaker_id);
    if (!pair.speaker) continue;
    std::vector<CaptureRun> required;
    if (facts.GetSetup().CanHear(listener.GetId(), speaker_id)) {
      required = FindRequiredFrames(facts, *pair.speaker, listener, whole_run);
    }
    if (required.empty() && pair.played_runs.empty() && pair.notices.empty()) continue;
    MatchRequiredFrames(facts, required, unnamed_notices, unjustified_refusals, pair);
    pairs.push_back(std::move(pair));
  }
  return pairs;
}

}  // namespace localemix
