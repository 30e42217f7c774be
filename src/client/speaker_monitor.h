#pragma once

#include <unordered_map>
#include <vector>

#include "client/client_observer.h"

namespace localemix {

// Derives speaking events and over-budget notices from the mixes that a client plays. The client
// does this, and not the mixer, because only the client knows when a mix was played.
class SpeakerMonitor {
 public:
  explicit SpeakerMonitor(ClientObserver& observer) : observer_(observer) {}

  // `start` is the mix's start time on the client's clock.
  void ObserveMix(const Mix& mix, TimePoint start, TimePoint play_time);
  // Ends the events of speakers who have stopped. Call at least every 100 ms.
  void ExpireSpeakers(TimePoint now);

  // Whether there are so many speakers that a mix names only some of them.
  bool IsCrowded() const;
  uint32_t GetOverBudgetCount() const { return over_budget_count_; }

 private:
  struct Speaker {
    SpeakerSummary summary;
    TimePoint heard_time{};
    TimePoint level_time = kDistantPast;  // kDistantPast while not reported as speaking.
    TimePoint over_budget_time{};
    TimePoint notice_time = kDistantPast;  // kDistantPast while not reported as over budget.
    Duration reported_delay{};
  };

  struct PlayoutChange {
    TimePoint start{};
    TimePoint play_time{};
  };

  void TrackPlayoutDelay(TimePoint start, TimePoint play_time);
  void CheckDelay(Speaker& speaker, TimePoint start, TimePoint play_time);

  ClientObserver& observer_;
  std::unordered_map<PlayerId, Speaker> speakers_;
  uint32_t over_budget_count_ = 0;
  uint32_t speaking_count_ = 0;
  std::vector<PlayoutChange> playout_changes_;  // The recent ones, kept only in a crowd.

  TimePoint expiry_time_ = kDistantPast;
};

}  // namespace localemix
