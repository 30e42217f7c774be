#pragma once

#include "client/client_observer.h"

namespace localemix {

// What a client's observer has been told about one speaker. A playout delay runs from a mix's start
// time to its play time. A client in a cheer holds thousands of these, so the fields are narrow.
class SpeakerEvents {
 public:
  // The frame of `summary` is played at `time`.
  void ReportLevel(const SpeakerSummary& summary, Duration playout_delay, TimePoint time,
                   ClientObserver& observer);
  void CheckDelay(const SpeakerSummary& summary, Duration playout_delay, TimePoint time,
                  ClientObserver& observer) {
    const Duration delay = ComputeDelay(summary, playout_delay);
    if (delay > kReportThreshold) ReportDelay(summary, delay, time, observer);
  }
  // A clock offset on the route has been corrected, so the recent estimates were `error` too low.
  // Reports their maximum again if no notice has stated it.
  void CorrectEstimates(PlayerId speaker_id, Duration error, TimePoint time,
                        ClientObserver& observer);
  void ExtendSpeech(TimePoint time) {
    if (!is_speaking_ || heard_time_.GetAge(time) > 0us) heard_time_ = WrappingTime(time);
  }
  void ExpireEvents(PlayerId speaker_id, TimePoint now, ClientObserver& observer);
  void EndEvents(PlayerId speaker_id, ClientObserver& observer);

  bool IsSpeaking() const { return is_speaking_; }
  bool IsOverBudget() const { return is_over_budget_; }

 private:
  using NarrowDuration = std::chrono::duration<int32_t, std::micro>;

  // A time in units of kCompactDelayUnit, modulo five days.
  class WrappingTime {
   public:
    explicit WrappingTime(TimePoint time = {})
        : count_(static_cast<uint32_t>(time.time_since_epoch() / kCompactDelayUnit)) {}
    Duration GetAge(TimePoint now) const {
      return static_cast<int32_t>(WrappingTime(now).count_ - count_) * kCompactDelayUnit;
    }

   private:
    uint32_t count_;
  };

  // Below the budget by the error of the clock offsets along a route.
  static constexpr Duration kReportThreshold = kDelayBudget - 6ms;

  static Duration ComputeDelay(const SpeakerSummary& summary, Duration playout_delay) {
    return FromCompactDelay(summary.age) + playout_delay + 2 * kCodecLookAhead;
  }
  void ReportDelay(const SpeakerSummary& summary, Duration delay, TimePoint time,
                   ClientObserver& observer);
  bool HasPeak(TimePoint time) const;

  WrappingTime heard_time_;  // These two are valid while `is_speaking_`.
  WrappingTime level_time_;
  WrappingTime over_budget_time_;  // The others are valid while `is_over_budget_`.
  WrappingTime notice_time_;
  NarrowDuration reported_delay_{};
  // The frame with the highest estimate that has not expired.
  WrappingTime peak_capture_time_;
  NarrowDuration peak_delay_{};
  NarrowDuration reported_peak_{};  // What the observer was told about it.
  DelayCause peak_cause_{};
  bool is_speaking_ = false;
  bool is_over_budget_ = false;
};

}  // namespace localemix
