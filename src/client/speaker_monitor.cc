#include "client/speaker_monitor.h"

namespace localemix {
namespace {

constexpr Duration kLevelInterval = 100ms;
constexpr Duration kSpeakingTimeout = 200ms;
// In a crowd, a mix names a speaker whose age is steady only about once a second.
constexpr Duration kCrowdSpeakingTimeout = 2s;
// Below the budget by the error of the clock offsets along a route.
constexpr Duration kReportThreshold = kDelayBudget - 3ms;
constexpr Duration kEstimateTolerance = 8ms;
constexpr Duration kNoticeInterval = 2s;
constexpr Duration kNoticeLifetime = 3s;

Duration ComputeDelay(const SpeakerSummary& summary, Duration playout_delay) {
  return FromCompactDelay(summary.age) + playout_delay + 2 * kCodecLookAhead;
}

}  // namespace

void SpeakerMonitor::ObserveMix(const Mix& mix, TimePoint start, TimePoint play_time) {
  for (const SpeakerSummary& summary : mix.speakers) {
    Speaker& speaker = speakers_[summary.speaker_id];
    const int age_change = summary.age - std::exchange(speaker.summary, summary).age;
    if (speaker.level_time != kDistantPast && FromCompactDelay(std::abs(age_change)) > 2ms) {
      // The new age, as after a handover, may have held since the speaker was last named.
      for (const PlayoutChange& change : playout_changes_) {
        if (change.play_time > speaker.heard_time)
          CheckDelay(speaker, change.start, change.play_time);
      }
    }
    speaker.heard_time = play_time;
    if (play_time - speaker.level_time >= kLevelInterval) {
      speaking_count_ += speaker.level_time == kDistantPast ? 1 : 0;
      speaker.level_time = play_time;
      observer_.OnSpeakerLevel(summary.speaker_id, summary.level,
                               ComputeDelay(summary, play_time - start));
    }
    CheckDelay(speaker, start, play_time);
  }
  if (IsCrowded()) TrackPlayoutDelay(start, play_time);
}

// A change of the playout delay also affects the speakers that the mix does not name.
void SpeakerMonitor::TrackPlayoutDelay(TimePoint start, TimePoint play_time) {
  if (!playout_changes_.empty()) {
    const PlayoutChange& last = playout_changes_.back();
    if (std::chrono::abs(play_time - start - (last.play_time - last.start)) <= 2ms) return;
  }
  std::erase_if(playout_changes_, [&](const PlayoutChange& change) {
    return play_time - change.play_time > kCrowdSpeakingTimeout;
  });
  playout_changes_.push_back({start, play_time});
  for (auto& [speaker_id, speaker] : speakers_) {
    if (speaker.level_time != kDistantPast) CheckDelay(speaker, start, play_time);
  }
}

void SpeakerMonitor::CheckDelay(Speaker& speaker, TimePoint start, TimePoint play_time) {
  const TimePoint capture_time = start - FromCompactDelay(speaker.summary.age);
  const Duration delay = ComputeDelay(speaker.summary, play_time - start);
  if (delay <= kReportThreshold) return;
  speaker.over_budget_time = play_time;
  if (play_time - speaker.notice_time < kNoticeInterval &&
      std::chrono::abs(delay - speaker.reported_delay) <= kEstimateTolerance) {
    return;
  }
  over_budget_count_ += speaker.notice_time == kDistantPast ? 1 : 0;
  speaker.notice_time = play_time;
  speaker.reported_delay = delay;
  const bool is_achievable = speaker.summary.best_route_ms <= kMaxAchievableRouteMs;
  observer_.OnNotice({.reason = NoticeReason::kOverBudget,
                      .start = capture_time - kNoticeTimeTolerance,
                      .end = capture_time + kNoticeLifetime,
                      .speaker_id = speaker.summary.speaker_id,
                      .estimated_delay = delay,
                      .cause = is_achievable ? DelayCause::kPlacement : DelayCause::kPhysics});
}

void SpeakerMonitor::ExpireSpeakers(TimePoint now) {
  if (now < expiry_time_) return;
  const Duration speaking_timeout = IsCrowded() ? kCrowdSpeakingTimeout : kSpeakingTimeout;
  expiry_time_ = now + speaking_timeout / 2;
  for (auto entry = speakers_.begin(); entry != speakers_.end();) {
    auto& [speaker_id, speaker] = *entry;
    if (speaker.level_time != kDistantPast && now - speaker.heard_time > speaking_timeout) {
      speaker.level_time = kDistantPast;
      --speaking_count_;
      observer_.OnSpeakerStopped(speaker_id);
    }
    if (speaker.notice_time != kDistantPast && now - speaker.over_budget_time > kNoticeLifetime) {
      speaker.notice_time = kDistantPast;
      --over_budget_count_;
      observer_.OnOverBudgetCleared(speaker_id);
    }
    const bool is_unused =
        speaker.level_time == kDistantPast && speaker.notice_time == kDistantPast;
    entry = is_unused ? speakers_.erase(entry) : std::next(entry);
  }
}

bool SpeakerMonitor::IsCrowded() const { return speaking_count_ >= kMaxUncrowdedVoices; }

}  // namespace localemix
