#include "client/speaker_events.h"

namespace localemix {
namespace {

constexpr Duration kLevelInterval = 100ms;
constexpr Duration kSpeakingTimeout = 200ms;
// Below the budget by the error of the clock offsets along a route.
constexpr Duration kReportThreshold = kDelayBudget - 6ms;
constexpr Duration kEstimateTolerance = 8ms;
constexpr Duration kNoticeInterval = 2s;
constexpr Duration kNoticeLifetime = 3s;

Duration ComputeDelay(const SpeakerSummary& summary, Duration playout_delay) {
  return FromCompactDelay(summary.age) + playout_delay + 2 * kCodecLookAhead;
}

}  // namespace

void SpeakerEvents::ReportLevel(const SpeakerSummary& summary, Duration playout_delay,
                                TimePoint time, ClientObserver& observer) {
  ExtendSpeech(time);
  if (time - level_time_ < kLevelInterval) return;
  level_time_ = time;
  observer.OnSpeakerLevel(summary.speaker_id, summary.level, ComputeDelay(summary, playout_delay));
}

void SpeakerEvents::CheckDelay(const SpeakerSummary& summary, Duration playout_delay,
                               TimePoint time, ClientObserver& observer) {
  const Duration delay = ComputeDelay(summary, playout_delay);
  if (delay <= kReportThreshold) return;
  over_budget_time_ = time;
  if (time - notice_time_ < kNoticeInterval &&
      std::chrono::abs(delay - reported_delay_) <= kEstimateTolerance) {
    return;
  }
  notice_time_ = time;
  reported_delay_ = delay;
  const TimePoint capture_time = time - playout_delay - FromCompactDelay(summary.age);
  const bool is_achievable = summary.best_route_ms <= kMaxAchievableRouteMs;
  observer.OnNotice({.reason = NoticeReason::kOverBudget,
                     .start = capture_time - kNoticeTimeTolerance,
                     .end = capture_time + kNoticeLifetime,
                     .speaker_id = summary.speaker_id,
                     .estimated_delay = delay,
                     .cause = is_achievable ? DelayCause::kPlacement : DelayCause::kPhysics});
}

void SpeakerEvents::ExpireEvents(PlayerId speaker_id, TimePoint now, ClientObserver& observer) {
  if (IsSpeaking() && now - heard_time_ > kSpeakingTimeout) {
    level_time_ = kDistantPast;
    observer.OnSpeakerStopped(speaker_id);
  }
  if (IsOverBudget() && now - over_budget_time_ > kNoticeLifetime) {
    notice_time_ = kDistantPast;
    observer.OnOverBudgetCleared(speaker_id);
  }
}

}  // namespace localemix
