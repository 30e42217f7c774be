#include "client/playout/speaker_events.h"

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

Notice MakeNotice(const SpeakerSummary& summary, Duration playout_delay, TimePoint time) {
  const TimePoint capture_time = time - playout_delay - FromCompactDelay(summary.age);
  const bool is_achievable = summary.best_route_ms <= kMaxAchievableRouteMs;
  return {.reason = NoticeReason::kOverBudget,
          .start = capture_time - kNoticeTimeTolerance,
          .end = capture_time + kNoticeLifetime,
          .speaker_id = summary.speaker_id,
          .estimated_delay = ComputeDelay(summary, playout_delay),
          .cause = is_achievable ? DelayCause::kPlacement : DelayCause::kPhysics};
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
  if (time - notice_time_ >= kNoticeInterval ||
      std::chrono::abs(delay - reported_delay_) > kEstimateTolerance) {
    notice_time_ = time;
    reported_delay_ = delay;
    observer.OnNotice(MakeNotice(summary, playout_delay, time));
  }
  if (delay > peak_.estimated_delay || time > peak_.end) {
    peak_ = MakeNotice(summary, playout_delay, time);
    reported_peak_ = reported_delay_;
  }
}

void SpeakerEvents::CorrectEstimates(Duration error, TimePoint time, ClientObserver& observer) {
  if (time > peak_.end) return;
  peak_.estimated_delay += error;
  if (std::chrono::abs(peak_.estimated_delay - reported_peak_) <= kEstimateTolerance ||
      peak_.estimated_delay <= kReportThreshold)
    return;
  reported_peak_ = reported_delay_ = peak_.estimated_delay;
  observer.OnNotice(peak_);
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
