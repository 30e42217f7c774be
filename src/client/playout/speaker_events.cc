#include "client/playout/speaker_events.h"

#include <utility>

namespace localemix {
namespace {

constexpr Duration kLevelInterval = 100ms;
constexpr Duration kSpeakingTimeout = 200ms;
constexpr Duration kEstimateTolerance = 8ms;
constexpr Duration kNoticeInterval = 2s;
constexpr Duration kNoticeLifetime = 3s;

Notice MakeNotice(PlayerId speaker_id, TimePoint capture_time, Duration delay, DelayCause cause) {
  return {.reason = NoticeReason::kOverBudget,
          .start = capture_time - kNoticeTimeTolerance,
          .end = capture_time + kNoticeLifetime,
          .speaker_id = speaker_id,
          .estimated_delay = delay,
          .cause = cause};
}

}  // namespace

void SpeakerEvents::ReportLevel(const SpeakerSummary& summary, Duration playout_delay,
                                TimePoint time, ClientObserver& observer) {
  ExtendSpeech(time);
  if (std::exchange(is_speaking_, true) && level_time_.GetAge(time) < kLevelInterval) return;
  level_time_ = WrappingTime(time);
  observer.OnSpeakerLevel(summary.speaker_id, summary.level, ComputeDelay(summary, playout_delay));
}

void SpeakerEvents::ReportDelay(const SpeakerSummary& summary, Duration delay, TimePoint time,
                                ClientObserver& observer) {
  const TimePoint capture_time = time - delay + 2 * kCodecLookAhead;
  const DelayCause cause = summary.best_route_ms <= kMaxAchievableRouteMs ? DelayCause::kPlacement
                                                                          : DelayCause::kPhysics;
  const bool is_peak = !HasPeak(time) || delay > peak_delay_;
  over_budget_time_ = WrappingTime(time);
  if (!std::exchange(is_over_budget_, true) || notice_time_.GetAge(time) >= kNoticeInterval ||
      std::chrono::abs(delay - reported_delay_) > kEstimateTolerance) {
    notice_time_ = over_budget_time_;
    reported_delay_ = delay;
    observer.OnNotice(MakeNotice(summary.speaker_id, capture_time, delay, cause));
  }
  if (!is_peak) return;
  peak_capture_time_ = WrappingTime(capture_time);
  peak_delay_ = delay;
  peak_cause_ = cause;
  reported_peak_ = reported_delay_;
}

bool SpeakerEvents::HasPeak(TimePoint time) const {
  return is_over_budget_ && peak_capture_time_.GetAge(time) <= kNoticeLifetime;
}

void SpeakerEvents::CorrectEstimates(PlayerId speaker_id, Duration error, TimePoint time,
                                     ClientObserver& observer) {
  if (!HasPeak(time)) return;
  peak_delay_ += error;
  if (std::chrono::abs(peak_delay_ - reported_peak_) <= kEstimateTolerance ||
      peak_delay_ <= kReportThreshold)
    return;
  reported_peak_ = reported_delay_ = peak_delay_;
  observer.OnNotice(
      MakeNotice(speaker_id, time - peak_capture_time_.GetAge(time), peak_delay_, peak_cause_));
}

void SpeakerEvents::ExpireEvents(PlayerId speaker_id, TimePoint now, ClientObserver& observer) {
  if (is_speaking_ && heard_time_.GetAge(now) > kSpeakingTimeout) {
    is_speaking_ = false;
    observer.OnSpeakerStopped(speaker_id);
  }
  if (is_over_budget_ && over_budget_time_.GetAge(now) > kNoticeLifetime) {
    is_over_budget_ = false;
    observer.OnOverBudgetCleared(speaker_id);
  }
}

void SpeakerEvents::EndEvents(PlayerId speaker_id, ClientObserver& observer) {
  if (std::exchange(is_speaking_, false)) observer.OnSpeakerStopped(speaker_id);
  if (std::exchange(is_over_budget_, false)) observer.OnOverBudgetCleared(speaker_id);
}

}  // namespace localemix
