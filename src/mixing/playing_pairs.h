#pragma once

#include "mixing/pair_delay.h"

namespace localemix {

// Summarizes the pairs in a listener's latest mixes, for handovers and placement.
class PlayingPairs {
 public:
  // Call for frames that start in a mix. In a crowd, a sample suffices. `route` is the shortest
  // one through this mixer.
  void ObservePair(TimePoint now, const PairDelay& pair, Duration route);

  // How long a handover should wait for a pause, if it delays the speech in progress by
  // `added_delay`. It is 0 during a pause.
  Duration GetHandoverTimeout(TimePoint now, Duration added_delay) const;
  // Whether its last mix had so many voices that they hardly ever pause together.
  bool HasCrowd() const { return voice_count_ >= kMinCrowdVoiceCount; }
  size_t GetVoiceCount() const { return voice_count_; }  // Of its last mix.
  // As in ListenerReport.
  Duration GetOverhead() const { return overhead_; }

 private:
  static constexpr size_t kMinCrowdVoiceCount = 6;

  Duration overhead_{};
  TimePoint voice_time_ = kDistantPast;
  size_t voice_count_ = 0;
  TimePoint miss_time_ = kDistantPast;  // Of the last feasible pair over budget.
  // The longest recent delay of a feasible pair within budget, and when it was observed.
  Duration tightest_delay_{};
  TimePoint tightest_time_ = kDistantPast;
  // The same for any pair's delay beyond its best route, which a successor may save.
  Duration max_excess_{};
  TimePoint max_excess_time_ = kDistantPast;
};

}  // namespace localemix
