#include "checker/notice_check.h"

#include "checker/lease_changes.h"
#include "checker/position_age.h"
#include "checker/thresholds.h"

namespace localemix {
namespace {

using thresholds::kFailoverLookBack;
using thresholds::kMaxGap;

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
    switch (notice_.reason) {
      case NoticeReason::kRefusedForLoad:
        if (!IsHolderOverloaded()) return "refused_without_overload";
        return CoversProtectedSpeaker() ? "refused_among_nearest" : nullptr;
      case NoticeReason::kStalePosition:
        return MayHaveStalePosition() ? nullptr : "fresh_position";
      case NoticeReason::kLate:
      case NoticeReason::kIncomplete:
        return nullptr;  // NoticeCoverageMetric judges these together.
      case NoticeReason::kOverBudget:
        return notice_.cause == DelayCause::kPhysics && HasShortRoute() ? "physics" : nullptr;
    }
    return nullptr;
  }

 private:
  bool IsHolderOverloaded() const {
    return std::ranges::any_of(
        std::array{lifetime_.start, captures_.end, lifetime_.end}, [&](Duration time) {
          return facts_.IsOverloaded(listener_.history.FindLeaseHolder(time), lifetime_);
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
      } else if (distance <= facts_.GetVoiceRange(*other, time)) {
        covers_speaker = true;
      }
    }
    return covers_speaker && nearer_count < thresholds::kProtectedSpeakers;
  }

  // Whether the speaker's frames can have waited so long for their mix that the positions in them
  // were stale. A jitter buffer can be deeper than the route needs, and shrinks at most half as
  // fast as time passes.
  bool MayBeMixedStale(const PlayerFacts& speaker) const {
    constexpr Duration kMinAge =
        kFrameDuration + thresholds::kPositionAge - thresholds::kForwardingDelay;
    const Interval nearby = captures_.Widen(kFailoverLookBack);
    Duration previous_end = captures_.start;
    for (const PlayedRun& run : listener_.history.GetPair(speaker.GetId()).played_runs) {
      if (!nearby.Overlaps({run.frames.first_capture, run.frames.last_capture})) continue;
      const Duration unobserved = std::max(run.frames.first_capture - previous_end, Duration{});
      if (run.last_mix_time - run.frames.last_capture + unobserved / 2 >= kMinAge) return true;
      previous_end = run.frames.last_capture + kFrameDuration;
    }
    return false;
  }

  bool MayHaveStalePosition() const {
    const auto may_arrive_stale = [&](const PlayerFacts& player) {
      return BoundPositionAge(facts_, player, listener_, captures_) >= thresholds::kPositionAge;
    };
    const auto may_be_stale = [&](const PlayerFacts* speaker) {
      return !speaker->history.FindSpurts(captures_.Widen(kFrameDuration)).empty() &&
             (may_arrive_stale(*speaker) || MayBeMixedStale(*speaker));
    };
    // Positions also age on a detour, in the queue of a mixer that lacks CPU time, and in the
    // backlog that a new lease holder mixes.
    const Interval nearby = captures_.Widen(kFailoverLookBack);
    if (may_arrive_stale(listener_) || FollowsFault() || IsHolderOverloaded() ||
        facts_.GetHostStalls().HasStallOnAnyHost(nearby) ||
        listener_.history.FindEmissionRun(nearby.start) !=
            listener_.history.FindEmissionRun(nearby.end)) {
      return true;
    }
    if (speaker_) return may_be_stale(speaker_);
    // The mixer cannot tell whether a speaker with a stale position is in range.
    return std::ranges::any_of(
        facts_.FindNearbySpeakers(listener_, captures_, 2 * facts_.GetHearingRange()),
        may_be_stale);
  }

  // A mixer that merely stays down delays no position: only its stop and its return do.
  bool FollowsFault() const {
    const Interval recent{lifetime_.start - kMaxGap, lifetime_.end};
    return std::ranges::any_of(facts_.GetFaults(), [&](const FaultSpan& span) {
      if (!facts_.AffectsVoice(span)) return false;
      return span.StopsNode() ? recent.Contains(span.times.start) || recent.Contains(span.times.end)
                              : recent.Overlaps(span.times);
    });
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

}  // namespace

IntervalList CheckNotices(const RunFacts& facts, const PlayerFacts& listener, ViolationLog& log) {
  std::vector<Interval> unjustified_refusals;
  for (const ReceivedNotice& received : listener.history.notices) {
    const char* clause = NoticeJudge(facts, listener, received).FindViolatedClause();
    if (!clause) continue;
    const Notice& notice = received.notice;
    if (notice.reason == NoticeReason::kRefusedForLoad)
      unjustified_refusals.push_back({received.start, received.end});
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
  return UniteIntervals(std::move(unjustified_refusals));
}

}  // namespace localemix
