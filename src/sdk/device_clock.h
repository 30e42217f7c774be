#pragma once

#include <optional>

#include "sdk/sample_time.h"
#include "sdk/windowed_range.h"

namespace localemix {

enum class DeviceKind : uint8_t { kMicrophone, kOutput };

// Maps the consecutive blocks of an audio device onto the local clock.
//
// Each block is placed as late as possible such that none ends after its callback. For a microphone
// that is the best estimate of the capture time. For an output device it is the lowest delay at
// which every mix in the block has arrived; if its block size varies, the mapping leaves headroom
// for a larger block than any so far. Callback jitter and bursts do not move the mapping.
class DeviceClock {
 public:
  struct Block {
    double length = 0;           // In samples at kSampleRate, corrected for drift.
    double rate = 1;             // The ratio of `length` to the nominal length.
    bool follows_pause = false;  // The device has started or restarted with this block.
  };

  DeviceClock(DeviceKind kind, int sample_rate);

  // Call once for each callback. `frame_count` is positive. The block starts where the previous one
  // ends, unless the mapping's error is too large for a gradual correction.
  Block PlaceBlock(TimePoint now, size_t frame_count);
  TimePoint GetCallbackTime() const { return *callback_time_; }
  TimePoint GetBlockEnd() const { return *callback_time_ - FromSamples(slack_); }

 private:
  // Moves the mapping `sample_count` later.
  void ShiftMapping(double sample_count);

  DeviceKind kind_;
  double samples_per_frame_;
  std::optional<TimePoint> callback_time_;
  double slack_ = 0;  // Samples from the end of the last block until its callback.
  WindowedRange recent_slack_;
  WindowedRange recent_lengths_;
};

}  // namespace localemix
