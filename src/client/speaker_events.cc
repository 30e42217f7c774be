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
  if (!over_budget_) over_budget_ = std::make_unique<OverBudgetState>();
  OverBudgetState& state = *over_budget_;
  state.last_time = time;
  if (time - state.notice_time >= kNoticeInterval ||
      std::chrono::abs(delay - state.reported_delay) > kEstimateTolerance) {
    state.notice_time = time;
    state.reported_delay = delay;
    observer.OnNotice(MakeNotice(summary, playout_delay, time));
  }
  if (delay > state.peak.estimated_delay || time > state.peak.end) {
    state.peak = MakeNotice(summary, playout_delay, time);
    state.reported_peak = state.reported_delay;
  }
}

void SpeakerEvents::CorrectEstimates(Duration error, TimePoint time, ClientObserver& observer) {
  if (!over_budget_ || time > over_budget_->peak.end) return;
  OverBudgetState& state = *over_budget_;
  state.peak.estimated_delay += error;
  if (std::chrono::abs(state.peak.estimated_delay - state.reported_peak) <= kEstimateTolerance ||
      state.peak.estimated_delay <= kReportThreshold)
    return;
  state.reported_peak = state.reported_delay = state.peak.estimated_delay;
  observer.OnNotice(state.peak);
}

void SpeakerEvents::ExpireEvents(PlayerId speaker_id, TimePoint now, ClientObserver& observer) {
  if (IsSpeaking() && now - heard_time_ > kSpeakingTimeout) {
    level_time_ = kDistantPast;
    observer.OnSpeakerStopped(speaker_id);
  }
  if (IsOverBudget() && now - over_budget_->last_time > kNoticeLifetime) {
    over_budget_.reset();
    observer.OnOverBudgetCleared(speaker_id);
  }
}

}  // namespace localemix
