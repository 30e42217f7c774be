#pragma once

#include "sdk/sample_time.h"
#include "sdk/windowed_minimum.h"

namespace localemix {

// Maps the consecutive blocks of an audio device onto the local clock.
//
// Each block is placed as late as possible such that none ends after its callback. For a microphone
// that is the best estimate of the capture time. For an output device it is the lowest delay at
// which every mix in the block has arrived. Callback jitter and bursts do not move the mapping.
class DeviceClock {
 public:
  // Both are in samples at kSampleRate.
  struct Block {
    int64_t jump = 0;   // From the end of the previous block, or at first from TimePoint{}.
    double length = 0;  // Within kMaxRateCorrection of the nominal length.
  };

  // 0.3% is a pitch change of 5 cents.
  static constexpr double kMaxRateCorrection = 0.003;

  explicit DeviceClock(int sample_rate);

  // Call once for each callback. `frame_count` is positive.
  Block PlaceBlock(TimePoint now, size_t frame_count);
  TimePoint GetBlockEnd() const { return callback_time_ - FromSamples(slack_); }

 private:
  int64_t ChooseJump() const;

  double samples_per_frame_;
  bool is_started_ = false;
  TimePoint callback_time_{};
  double slack_ = 0;  // Samples from the end of the last block until its callback.
  WindowedMinimum recent_slack_;
};

}  // namespace localemix
