#include "checker/notice_check.h"

#include "checker/lease_changes.h"
#include "checker/thresholds.h"

namespace localemix {
namespace {

using thresholds::kFailoverLookBack;
using thresholds::kMaxGap;

// The system's own share of the budget: 150 ms less a feasible route and the frame.
constexpr Duration kSystemDelay = 30ms;
// Batching and fan-out on the way to the listener's mixer, when no process is descheduled.
constexpr Duration kForwardingDelay = 5ms;

// No frame passes a controller or etcd.
bool AffectsMixers(const RunFacts& facts, const FiredFault& fault) {
  return fault.node_id == kNoNode || facts.GetSetup().mixer_sites.contains(fault.node_id);
}

// Compares one notice with the ground truth.
class NoticeJudge {
 public:
  NoticeJudge(const RunFacts& facts, const PlayerFacts& listener, const ReceivedNotice& received)
      : facts_(facts),
        listener_(listener),
        notice_(received.notice),
        speaker_(notice_.speaker_id ? facts.FindPlayer(*notice_.speaker_id) : nullptr),
        captures_{received.start, received.end},
        lifetime_{std::min(received.start, received.receive_time), received.receive_time} {}

  // Returns null if the notice is justified.
  const char* FindViolatedClause() const {
    if (notice_.speaker_id && !speaker_) return "unknown_speaker";
    switch (notice_.reason) {
      case NoticeReason::kRefusedForLoad:
        if (!IsHolderOverloaded()) return "refused_without_overload";
        return CoversProtectedSpeaker() ? "refused_among_nearest" : nullptr;
      case NoticeReason::kLate:
        if (CoversPlayedFrame()) return "late_but_played";
        return ArrivedBeforeMix() ? "late_but_arrived" : nullptr;
      case NoticeReason::kStalePosition:
        return MayHaveStalePosition() ? nullptr : "fresh_position";
      case NoticeReason::kIncomplete:
        return MayBeIncomplete() ? nullptr : "incomplete_without_cause";
      case NoticeReason::kOverBudget:
        return notice_.cause == DelayCause::kPhysics && HasShortRoute() ? "physics" : nullptr;
    }
    return nullptr;
  }

 private:
  // A mixer that merely stays down explains nothing: only its stop and its return do.
  bool FollowsFault() const {
    const Interval recent{lifetime_.start - kMaxGap, lifetime_.end};
    return std::ranges::any_of(facts_.GetFaults(), [&](const FaultSpan& span) {
      if (!span.IsUnplanned() || !AffectsMixers(facts_, span.fault)) return false;
      return span.StopsNode() ? recent.Contains(span.times.start) || recent.Contains(span.times.end)
                              : recent.Overlaps(span.times);
    });
  }

  bool IsHolderOverloaded() const {
    return std::ranges::any_of(facts_.GetEvidence().overloads, [&](const MixerOverload& overload) {
      // Refusals relieve the overload that justifies them.
      return lifetime_.Overlaps({overload.start, overload.end + kMaxGap}) &&
             (overload.mixer_id == listener_.history.FindLeaseHolder(lifetime_.start) ||
              overload.mixer_id == listener_.history.FindLeaseHolder(lifetime_.end));
    });
  }

  // Ranks the speakers who talk in the middle of the notice's interval by their distance then.
  bool CoversProtectedSpeaker() const {
    const Duration time = captures_.start + captures_.GetLength() / 2;
    const double boundary =
        speaker_ ? GetDistance(*speaker_->trace, *listener_.trace, time) : notice_.beyond_distance;
    size_t nearer_count = 0;
    bool covers_speaker = speaker_ != nullptr;
    for (const PlayerFacts* other : facts_.FindSpeakers(listener_, {time, time})) {
      if (other->history.FindSpurts({time - kFrameDuration, time + kFrameDuration}).empty())
        continue;
      const double distance = GetDistance(*other->trace, *listener_.trace, time);
      if (distance < boundary) {
        ++nearer_count;
      } else if (distance <= facts_.GetHearingRange()) {
        covers_speaker = true;
      }
    }
    return covers_speaker && nearer_count < thresholds::kProtectedSpeakers;
  }

  // Returns the speaker's first played run that ends at or after `capture_time`, or null.
  const PlayedRun* FindPlayedRun(Duration capture_time) const {
    if (!speaker_) return nullptr;
    const std::vector<PlayedRun>& runs = listener_.history.GetPair(speaker_->GetId()).played_runs;
    const auto found = std::ranges::partition_point(
        runs, [&](const PlayedRun& run) { return run.frames.last_capture < capture_time; });
    return found == runs.end() ? nullptr : &*found;
  }

  bool CoversPlayedFrame() const {
    const auto covers_frame = [&](const PairHistory& pair) {
      const TracePlayer& speaker = *facts_.GetPlayer(pair.speaker_id).trace;
      for (const PlayedRun& run : pair.played_runs) {
        if (!captures_.Overlaps({run.frames.first_capture, run.frames.last_capture})) continue;
        for (int64_t index = 0; index < run.frames.frame_count; ++index) {
          const Duration time = run.frames.GetCaptureTime(index);
          if (captures_.Contains(time) &&
              (speaker_ ||
               GetDistance(speaker, *listener_.trace, time) >= notice_.beyond_distance)) {
            return true;
          }
        }
      }
      return false;
    };
    if (!speaker_) return std::ranges::any_of(listener_.history.pairs, covers_frame);
    const PairHistory& pair = listener_.history.GetPair(speaker_->GetId());
    return !pair.played_runs.empty() && covers_frame(pair);
  }

  // A frame's mix is 20 ms after its predecessor's. Its arrival has a known bound only in virtual
  // time, and only without loss or a change of route.
  bool ArrivedBeforeMix() const {
    const PlayedRun* previous = FindPlayedRun(captures_.start - kFrameDuration);
    if (!facts_.GetEvidence().is_simulated || !previous || FollowsFault()) return false;
    const Duration capture_time = previous->frames.last_capture + kFrameDuration;
    if (!captures_.Contains(capture_time) ||
        !FindTimes(speaker_->history.dropped_uplink_times,
                   {capture_time, capture_time + 2 * kFrameDuration})
             .empty() ||
        IsNearLeaseChange(listener_, capture_time) || IsNearLeaseChange(*speaker_, capture_time)) {
      return false;
    }
    // On a change to a faster path, later frames overtake this one.
    const PlayedRun* next = FindPlayedRun(capture_time);
    if (!next || next->path != previous->path) return false;
    const Duration arrival =
        capture_time + kFrameDuration + GetTransitBound(*speaker_) + kForwardingDelay;
    return arrival < previous->last_mix_time + kFrameDuration;
  }

  // The longest injected delay from `player` to the listener's mixer.
  Duration GetTransitBound(const PlayerFacts& player) const {
    Duration bound{};
    for (const Duration time : {lifetime_.start, lifetime_.end}) {
      Duration transit = facts_.GetHolderDelay(listener_, time);
      if (&player != &listener_) transit = facts_.GetHolderRoute(player, listener_, time) - transit;
      bound = std::max(bound, transit);
    }
    return bound;
  }

  // `period` is the time between two packets that carry the player's position.
  bool MayBeStale(const PlayerFacts& player, Duration period) const {
    const Interval recent{lifetime_.start - kFailoverLookBack, lifetime_.end};
    const int64_t drop_count = std::ssize(FindTimes(player.history.dropped_uplink_times, recent));
    const Duration wait = &player == &listener_ ? period : kSystemDelay;
    return GetTransitBound(player) + wait + drop_count * period > thresholds::kPositionAge;
  }

  // How much longer the notice's last frame can have waited for its mix than the last of the later
  // `run`. A jitter buffer shrinks at twice real time, and a lagging mixer catches up at any rate.
  Duration BoundAgeDecrease(const PlayedRun& run) const {
    if (IsHolderOverloaded()) return run.frames.last_capture - captures_.end;
    return std::max(run.frames.first_capture - captures_.end, Duration{}) / 2;
  }

  // Whether the speaker's frames were seen to wait so long for their mix that the positions in them
  // were stale. A jitter buffer can be deeper than the route alone needs.
  bool WasMixedStale() const {
    constexpr Duration kMinAge = kFrameDuration + thresholds::kPositionAge - kForwardingDelay;
    const Interval nearby{captures_.start - kFailoverLookBack, captures_.end + kFailoverLookBack};
    const Duration send_time =
        lifetime_.end - facts_.GetHolderDelay(listener_, lifetime_.end) + listener_.trace->jitter;
    Duration max_age = send_time - captures_.end + kFrameDuration / 2;
    for (const PlayedRun& run : listener_.history.GetPair(speaker_->GetId()).played_runs) {
      if (!nearby.Overlaps({run.frames.first_capture, run.frames.last_capture})) continue;
      const Duration age = run.last_mix_time - run.frames.last_capture;
      if (age >= kMinAge) return true;
      if (run.frames.last_capture > captures_.end)
        max_age = std::min(max_age, age + BoundAgeDecrease(run));
    }
    return max_age >= kMinAge;
  }

  bool MayHaveStalePosition() const {
    if (FollowsFault() || MayBeStale(listener_, thresholds::kPacketPeriod)) return true;
    // A new lease holder mixes a backlog, whose positions have aged meanwhile.
    if (IsNearLeaseChange(listener_, captures_.start)) return true;
    const auto may_be_stale = [&](const PlayerFacts* speaker) {
      return MayBeStale(*speaker, kFrameDuration);
    };
    return speaker_ ? may_be_stale(speaker_) || WasMixedStale()
                    : std::ranges::any_of(facts_.FindSpeakers(listener_, captures_), may_be_stale);
  }

  bool HasJustArrived(const PlayerFacts& player) const {
    const Interval recent{lifetime_.start - kMaxGap, std::max(lifetime_.end, Duration{})};
    const Interval* session = player.FindLatestSession(recent.end);
    return (session && recent.Contains(session->start)) ||
           !FindTimes(player.teleport_times, recent).empty();
  }

  bool MayBeIncomplete() const {
    return FollowsFault() || HasJustArrived(listener_) || (speaker_ && HasJustArrived(*speaker_));
  }

  // The product has 2 s to measure a route that has become shorter.
  bool HasShortRoute() const {
    if (!speaker_) return true;
    for (Duration time = lifetime_.end; time >= lifetime_.end - kMaxGap;
         time = facts_.GetNetwork(time).GetStartTime() - 1us) {
      if (facts_.GetBestRoute(*speaker_, listener_, time) >= thresholds::kMinPhysicsRoute)
        return false;
    }
    return true;
  }

  const RunFacts& facts_;
  const PlayerFacts& listener_;
  const Notice& notice_;
  const PlayerFacts* speaker_;
  Interval captures_;
  Interval lifetime_;  // From the first covered capture until the notice's arrival.
};

// Returns when, in a `period` of incompleteness, the listener's lease holder has no path to the
// other mixers: while it is cut off, and at the moment that it stops. The stop that began the
// period, whose notices reach back by up to a second, does not interrupt it.
IntervalList FindPathlessTimes(const RunFacts& facts, const PlayerFacts& listener,
                               Interval period) {
  std::vector<Interval> times;
  for (Duration time = period.start; time < period.end; time += kFrameDuration) {
    if (facts.GetNetwork(time).IsCutOff(listener.history.FindLeaseHolder(time)))
      times.push_back({time, time});
  }
  for (const FaultSpan& span : facts.GetFaults()) {
    const Duration time = span.fault.time;
    if (span.StopsNode() && span.IsUnplanned() && time > period.start + 1s &&
        span.fault.node_id == listener.history.FindLeaseHolder(time))
      times.push_back({time, time});
  }
  return UniteIntervals(std::move(times));
}

void CheckIncompleteDurations(const RunFacts& facts, const PlayerFacts& listener,
                              ViolationLog& log) {
  std::vector<Interval> intervals;
  for (const ReceivedNotice& received : listener.history.notices) {
    if (received.notice.reason == NoticeReason::kIncomplete) {
      intervals.push_back({received.start, received.end});
    }
  }
  for (const Interval united : UniteIntervals(std::move(intervals), kFrameDuration)) {
    if (united.GetLength() <= kMaxGap) continue;
    for (const Interval part :
         SubtractIntervals(united, FindPathlessTimes(facts, listener, united))) {
      if (part.GetLength() <= kMaxGap) continue;
      log.AddViolation({Violation::kUnjustifiedNotice, "incomplete_over_2s"},
                       "listener {} on mixer {}: incomplete from {} to {}", listener.GetId(),
                       listener.history.FindLeaseHolder(part.end), part.start, part.end);
    }
  }
}

}  // namespace

void CheckNotices(const RunFacts& facts, const PlayerFacts& listener, ViolationLog& log) {
  for (const ReceivedNotice& received : listener.history.notices) {
    const char* clause = NoticeJudge(facts, listener, received).FindViolatedClause();
    if (!clause) continue;
    const Notice& notice = received.notice;
    std::string scope = fmt::format("speakers beyond {} m", notice.beyond_distance);
    if (notice.speaker_id) scope = fmt::format("speaker {}", ToInteger(*notice.speaker_id));
    if (const PlayerFacts* speaker =
            notice.speaker_id ? facts.FindPlayer(*notice.speaker_id) : nullptr) {
      scope +=
          fmt::format(" (best route {} ms, holders' route {} ms)",
                      ToMilliseconds(facts.GetBestRoute(*speaker, listener, received.start)),
                      ToMilliseconds(facts.GetHolderRoute(*speaker, listener, received.start)));
    }
    log.AddViolation({Violation::kUnjustifiedNotice, clause},
                     "listener {} on mixer {}: notice for {} from {} to {}, received at {}",
                     listener.GetId(), listener.history.FindLeaseHolder(received.receive_time),
                     scope, received.start, received.end, received.receive_time);
  }
  CheckIncompleteDurations(facts, listener, log);
}

}  // namespace localemix
