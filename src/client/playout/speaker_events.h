#pragma once

#include "client/client_observer.h"

namespace localemix {

// What a client's observer has been told about one speaker. A playout delay runs from a mix's start
// time to its play time.
class SpeakerEvents {
 public:
  // The frame of `summary` is played at `time`.
  void ReportLevel(const SpeakerSummary& summary, Duration playout_delay, TimePoint time,
                   ClientObserver& observer);
  void CheckDelay(const SpeakerSummary& summary, Duration playout_delay, TimePoint time,
                  ClientObserver& observer);
  // A clock offset on the route has been corrected, so the recent estimates were `error` too low.
  // Reports their maximum again if no notice has stated it.
  void CorrectEstimates(Duration error, TimePoint time, ClientObserver& observer);
  void ExtendSpeech(TimePoint time) { heard_time_ = std::max(heard_time_, time); }
  void ExpireEvents(PlayerId speaker_id, TimePoint now, ClientObserver& observer);

  bool IsSpeaking() const { return level_time_ != kDistantPast; }
  bool IsOverBudget() const { return notice_time_ != kDistantPast; }

 private:
  TimePoint heard_time_ = kDistantPast;
  TimePoint level_time_ = kDistantPast;
  TimePoint over_budget_time_{};
  TimePoint notice_time_ = kDistantPast;
  Duration reported_delay_{};
  Notice peak_{.end = kDistantPast};  // Has the highest estimate that has not expired.
  Duration reported_peak_{};          // What the observer was told about `peak_`.
};

}  // namespace localemix
