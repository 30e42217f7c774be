#pragma once

#include "client/delay_estimator.h"
#include "client/reorder_buffer.h"

namespace localemix {

// Places mixes on the playout timeline, as early as the downlink's jitter allows.
class PlayoutScheduler {
 public:
  // Starts on a new mixer's timeline, `one_way_delay` away. The buffer's depth carries over.
  void SwitchMixer(Duration one_way_delay);
  // `delay` is a packet's, from its stamp to its arrival.
  void ObserveDelay(TimePoint now, Duration delay, Duration one_way_delay);

  // Returns the play time of the next mix, which is at least `now`. `emission` has a mix.
  TimePoint ScheduleMix(TimePoint now, const ReceivedEmission& emission);

  // From a mix's start time to its play time, when the timeline leaves the choice.
  Duration GetTargetDelay() const { return estimator_.GetBound() + margin_; }
  // The part of that beyond the one-way delay.
  Duration GetBufferDepth() const { return GetTargetDelay() - one_way_delay_; }

 private:
  static constexpr Duration kMinMargin = 1ms;

  DelayEstimator estimator_;
  Duration one_way_delay_{};
  Duration margin_ = kMinMargin;  // Grows with each late mix, and decays.
  uint32_t last_token_ = 0;
  TimePoint last_mixer_start_{};
  TimePoint last_play_time_ = kDistantPast;
  Duration last_duration_{};
};

}  // namespace localemix
