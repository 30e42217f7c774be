#pragma once

#include <array>
#include <vector>

#include "client/playout/reorder_buffer.h"
#include "jitter/delay_estimator.h"
#include "jitter/spare_delay.h"
#include "jitter/stall_margin.h"

namespace localemix {

// Places mixes on the playout timeline. The delay covers the downlink's jitter, with the margin
// that the listener's tightest pair can spare. It changes freely in pauses. During speech it
// changes at the rate that resampling absorbs, and steps only after a late mix, for a large excess,
// or to keep a pair within the budget.
class PlayoutScheduler {
 public:
  // Starts on a new mixer's timeline, `one_way_delay` away. The jitter estimate carries over.
  void SwitchMixer(Duration one_way_delay);
  // `delay` is a packet's, from its stamp to its arrival.
  void ObserveDelay(TimePoint now, Duration delay, Duration one_way_delay);

  // Removes the end of the last mix that the mix of `emission` replaces, and returns its duration.
  Duration ShortenLastMix(const ReceivedEmission& emission);
  TimePoint GetEarliestPlayTime(TimePoint now) const {
    return std::max(now, last_play_time_ + last_duration_ / 2 + 1us);
  }
  // Returns the play time of the next mix, from GetEarliestPlayTime to its play_deadline.
  // `emission` has a mix.
  TimePoint ScheduleMix(TimePoint now, const ReceivedEmission& emission);
  // The play time that keeps the delay of the speech in progress. Nullopt if `emission` has no mix
  // that continues it.
  std::optional<TimePoint> FindContiguousTime(const ReceivedEmission& emission) const;
  // What the run of early starts that ends with the last mix has removed from its predecessors.
  Duration GetCutDuration() const { return cut_duration_; }

  // From a mix's start time to its play time, when the timeline leaves the choice.
  Duration GetTargetDelay() const;
  // What the jitter requires beyond the one-way delay. It excludes the margin, which yields to any
  // pair that needs the time.
  Duration GetBufferDepth() const { return estimator_.GetRequiredDelay() - one_way_delay_; }
  // By how much recurring stalls exceed that.
  Duration GetStallDepth() const {
    return estimator_.GetPreferredDelay(/*margin=*/0us) - estimator_.GetRequiredDelay();
  }

 private:
  struct FrameStart {
    PlayerId speaker_id{};
    TimePoint play_time{};
    SpareDelay spare;  // What the mixer has left.
  };

  SpareDelay GetSpareDelay(const SpeakerSummary& summary) const;
  // The longest delay that speech in progress keeps without a splice.
  Duration GetMaxDelay() const;
  void ObservePairs(TimePoint now, const Mix& mix);
  void RecordMix(const ReceivedEmission& emission, TimePoint play_time);

  DelayEstimator estimator_;
  StallMargin stall_margin_;
  Duration one_way_delay_{};
  Duration margin_ = kJitterConfig.full_margin;
  SpareDelay spare_;  // Of the tightest pair that is being played.
  // The margins that leave room for every pair of the current period and of the previous one.
  std::array<Duration, 2> max_margins_{SpareDelay::kUnlimited, SpareDelay::kUnlimited};
  TimePoint period_end_ = kDistantPast;

  uint32_t last_token_ = 0;
  TimePoint last_mixer_start_{};
  TimePoint last_play_time_ = kDistantPast;
  Duration last_duration_{};
  Duration cut_duration_{};
  bool follows_step_ = false;             // The last mix did not start where its predecessor ended.
  std::vector<FrameStart> frame_starts_;  // Of the frames that last until the end of the last mix.
};

}  // namespace localemix
