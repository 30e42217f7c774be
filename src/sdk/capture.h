#pragma once

#include <array>
#include <span>

#include "sdk/device_clock.h"
#include "sdk/resampler.h"
#include "sdk/spsc_queue.h"

namespace localemix {

struct MicrophoneFrame {
  TimePoint capture_time{};  // Of the first sample.
  std::array<float, kFrameSamples> samples{};
};

using MicrophoneQueue = SpscQueue<MicrophoneFrame, 64>;

// Cuts a microphone's blocks into timestamped frames at kSampleRate, on the audio thread.
//
// Frames follow the device's clock, so that with blocks of 5, 10 or 20 ms a frame never waits for a
// further block. Drift shows in the capture times, and the mixer's jitter buffer absorbs it.
class Capture {
 public:
  // `queue` outlives this object. Frames are dropped while it is full.
  Capture(int sample_rate, MicrophoneQueue& queue);

  // Wait-free. Returns false, and captures silence instead, if a sample is not finite.
  bool PushSamples(TimePoint now, std::span<const float> samples);

 private:
  // `remaining_count` samples of the current block are not in the resampler yet.
  void ProduceFrames(size_t remaining_count);

  MicrophoneQueue& queue_;
  double step_;
  DeviceClock clock_;
  Resampler resampler_;
  MicrophoneFrame frame_;
  size_t missing_count_ = kFrameSamples;  // At the end of `frame_`.
};

}  // namespace localemix
