#include "checker/channel_audit.h"

#include <set>

#include "checker/audibility.h"

namespace localemix {
namespace {

using thresholds::kMuteGrace;

bool IsStage(const PlayerFacts& listener, uint64_t channel_id, Duration time) {
  const TraceMembership* membership =
      FindChange(listener.trace->roles, time).FindMembership(channel_id);
  return membership != nullptr && membership->is_stage;
}

// Counts the speakers besides `excluded_id` who may hold one of the listener's voices at `time`.
// Only a stage's speakers may displace another of those.
int CountRivals(const RunFacts& facts, const PlayerFacts& listener, PlayerId excluded_id,
                Duration time, bool is_stage) {
  const Interval nearby = Interval{time, time}.Widen(thresholds::kFailoverLookBack);
  int count = 0;
  for (const PairHistory& pair : listener.history.channel_pairs) {
    const TracePlayer& speaker = *facts.GetPlayer(pair.speaker_id).trace;
    const auto holds_voice = [&](const PlayedRun& run) {
      const auto is_stage_id = [&](uint64_t id) { return IsStage(listener, id, time); };
      return nearby.Overlaps({run.frames.first_capture, run.frames.last_capture}) &&
             (!is_stage ||
              std::ranges::any_of(FindChange(speaker.targets, run.frames.first_capture).channel_ids,
                                  is_stage_id));
    };
    if (pair.speaker_id != excluded_id && std::ranges::any_of(pair.played_runs, holds_voice))
      ++count;
  }
  return count;
}

void CheckFullNotices(const RunFacts& facts, const PlayerFacts& listener, ViolationLog& log) {
  for (const ReceivedChannelNotice& notice : listener.history.channel_notices) {
    const Interval times = notice.capture_times;
    // In a failover, or behind a lossy link, the listener need not play the voices that it is sent.
    if (!notice.is_full || listener.IsInFailoverGap(times.start) ||
        listener.IsInFailoverGap(times.end))
      continue;
    const Duration time = times.start + times.GetLength() / 2;
    const int count = CountRivals(facts, listener, listener.GetId(), time,
                                  IsStage(listener, notice.channel_id, time));
    if (count >= thresholds::kMaxChannelVoices) continue;
    log.AddViolation({Violation::kUnjustifiedNotice, "channel_not_full"},
                     "listener {}: channel {} is reported full from {} to {}, with {} voices",
                     listener.GetId(), notice.channel_id, times.start, times.end, count);
  }
}

// The frames of one speaker, as one listener must get them.
class ChannelPairAuditor {
 public:
  ChannelPairAuditor(const RunFacts& facts, const PlayerFacts& speaker, const PlayerFacts& listener)
      : facts_(facts),
        speaker_(speaker),
        listener_(listener),
        muted_times_(FindMutedTimes(facts.GetSetup(), listener.GetId(), speaker.GetId())) {
    const std::vector<PairHistory>& pairs = listener.history.channel_pairs;
    const auto found = std::ranges::find(pairs, speaker.GetId(), &PairHistory::speaker_id);
    if (found == pairs.end()) return;
    pair_.played_runs = found->played_runs;
    dropped_captures_ = found->dropped_captures;
  }

  PairAudit AuditFrames() && {
    for (const CaptureRun& spurt : speaker_.history.channel_spurts) {
      channels_.clear();
      for (const uint64_t id : FindChange(speaker_.trace->targets, spurt.first_capture).channel_ids)
        channels_.emplace_back(id, FindChannelTimes(*listener_.trace, *speaker_.trace, id));
      for (int64_t index = 0; index < spurt.frame_count; ++index) {
        const Duration time = spurt.GetCaptureTime(index);
        if (IsRequired(time)) pair_.AppendFrame(AuditFrame(time));
      }
    }
    return std::move(pair_);
  }

 private:
  static bool IsOnline(const PlayerFacts& player, Interval times) {
    const Interval* session = player.FindLatestSession(times.start);
    return session && times.start >= session->start + thresholds::kJoinGrace &&
           times.end <= session->end;
  }

  bool IsRequired(Duration time) const {
    const Interval nearby = Interval{time, time}.Widen(kMuteGrace);
    const auto is_shared = [&](const auto& channel) {
      return std::ranges::any_of(channel.second, [&](Interval times) {
        return times.Contains(nearby.start) && times.Contains(nearby.end);
      });
    };
    if (std::ranges::none_of(channels_, is_shared) || OverlapsAny(muted_times_, nearby))
      return false;
    const Duration route = facts_.GetBestRoute(speaker_, listener_, time);
    return route < InjectedNetwork::kNoRoute &&
           IsOnline(speaker_, {time, time + route + thresholds::kRouteMargin}) &&
           IsOnline(listener_, {time, time + thresholds::kLeaveGrace});
  }

  FrameOutcome ExplainAbsence(Duration time) const {
    if (ContainsFrame(speaker_.history.lost_captures, time) ||
        ContainsFrame(dropped_captures_, time))
      return FrameOutcome::kInjectedLoss;
    if (speaker_.IsInFailoverGap(time) || listener_.IsInFailoverGap(time))
      return FrameOutcome::kFailoverGap;
    FrameOutcome outcome = FrameOutcome::kUnexplained;
    for (const ReceivedChannelNotice& notice : listener_.history.channel_notices) {
      if (!notice.capture_times.Contains(time) ||
          std::ranges::count(channels_, notice.channel_id, &Channel::first) == 0)
        continue;
      if (notice.is_full &&
          CountRivals(facts_, listener_, speaker_.GetId(), time,
                      IsStage(listener_, notice.channel_id, time)) >= thresholds::kMaxChannelVoices)
        return FrameOutcome::kChannelFull;
      outcome = FrameOutcome::kIncomplete;
    }
    return outcome;
  }

  AuditedRun AuditFrame(Duration time) const {
    AuditedRun frame{{time, time}, FrameOutcome::kPlayed, &facts_.GetNetwork(time)};
    const auto [previous, next] = pair_.FindPlayedNeighbors(time - kCaptureTolerance);
    if (next && next->frames.first_capture <= time + kCaptureTolerance) {
      frame.played = next;
      return frame;
    }
    frame.outcome = ExplainAbsence(time);
    frame.excuse = GetExcuse(frame.outcome);
    if (frame.excuse == Excuse::kNone) {
      frame.excuse =
          FindRouteExcuse(facts_, pair_, {facts_, speaker_, listener_, time, previous, next});
    }
    return frame;
  }

  using Channel = std::pair<uint64_t, IntervalList>;  // With the times in which the pair shares it.

  const RunFacts& facts_;
  const PlayerFacts& speaker_;
  const PlayerFacts& listener_;
  IntervalList muted_times_;
  std::span<const Duration> dropped_captures_;
  std::vector<Channel> channels_;  // Those that the current spurt addresses.
  PairAudit pair_{.speaker = &speaker_, .listener = &listener_, .is_channel = true};
};

}  // namespace

std::vector<PairAudit> AuditChannels(const RunFacts& facts, const PlayerFacts& listener,
                                     ViolationLog& log) {
  CheckFullNotices(facts, listener, log);
  std::set<PlayerId> speaker_ids;
  for (const TraceRole& role : listener.trace->roles) {
    for (const TraceMembership& membership : role.channels) {
      for (const PlayerId id : facts.FindChannelSpeakers(membership.channel_id))
        speaker_ids.insert(id);
    }
  }
  speaker_ids.erase(listener.GetId());
  std::vector<PairAudit> pairs;
  for (const PlayerId id : speaker_ids) {
    PairAudit pair = ChannelPairAuditor(facts, facts.GetPlayer(id), listener).AuditFrames();
    if (!pair.required_runs.empty() || !pair.played_runs.empty()) pairs.push_back(std::move(pair));
  }
  return pairs;
}

}  // namespace localemix
