#pragma once

#include "mixing/stall_detector.h"
#include "mixing/timeline.h"

namespace localemix {

// What the engine may spend at one level of load.
struct LoadLimits {
  int max_complexity = 10;
  int min_mix_length = kSlotsPerFrame / 4;  // In slots.
  bool is_narrowband = false;
  float range_share = 1;    // Speakers beyond this share of the hearing range may be refused.
  float dropped_share = 0;  // Of the listeners, who take turns. Their overdue mixes are dropped.
  float crowd_dropped_share = 0;  // The same for listeners in a crowd.
};

// Sheds work one step at a time while the mixer is too busy, and restores it afterwards.
class OverloadLadder {
 public:
  void SetUtilization(TimePoint now, double utilization);
  // `lag` is how long the oldest due slot has waited. While it keeps growing, steps follow each
  // other fast. After a single stall it shrinks, which changes nothing.
  void SetLag(TimePoint now, Duration lag);
  // A surge of speakers announces a cheer, so a busy mixer lengthens its mixes before it lags.
  void SetSpeakerCount(TimePoint now, size_t speaker_count);
  // Sets the number of listeners who hear a voice.
  void SetListenerCount(size_t listener_count) { listener_count_ = listener_count; }
  LoadLimits GetLimits() const;
  // This makes listeners move, so it follows a smoothed utilization.
  bool IsOverloaded() const { return is_overloaded_; }
  // Whether refusing far speakers has not sufficed for longer than a cheer lasts.
  bool IsSaturated() const;

 private:
  bool IsCheering(TimePoint now) const;
  size_t GetMaxLevel() const;
  void Ascend(TimePoint now, size_t level);
  void Descend(TimePoint now);
  Duration GetDescendDelay(double utilization) const;

  StallDetector stalls_;
  size_t level_ = 0;
  double utilization_ = 0;
  double mean_utilization_ = 0;
  TimePoint update_time_ = kDistantPast;
  bool is_overloaded_ = false;
  TimePoint busy_since_ = kDistantFuture;
  TimePoint idle_since_ = kDistantFuture;
  TimePoint saturated_since_ = kDistantFuture;
  TimePoint behind_since_ = kDistantFuture;  // At the last level, with no idle time.

  size_t undone_level_ = 0;  // The level that the last descent left.
  TimePoint descend_time_ = kDistantPast;
  Duration retry_delay_{};  // Before `undone_level_` is left again.

  size_t listener_count_ = 0;
  size_t speaker_count_ = 0;
  size_t sampled_speaker_count_ = 0;  // When `utilization_` was measured.
  TimePoint surge_time_ = kDistantPast;

  bool is_falling_behind_ = false;  // The present lag has kept growing even at the last level.
  Duration lag_{};
  TimePoint lag_time_{};
  Duration reference_lag_{};
  TimePoint reference_time_ = kDistantFuture;  // Of `reference_lag_`, while the engine is behind.
  double lag_growth_ = 0;                      // In the last interval, as a share of its length.
};

}  // namespace localemix
