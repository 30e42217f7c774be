#pragma once

#include <array>
#include <span>

#include "sdk/capture_timeline.h"
#include "sdk/dc_filter.h"
#include "sdk/resampler.h"
#include "sdk/spsc_queue.h"

namespace localemix {

struct MicrophoneFrame : FrameStamp {
  std::array<float, kFrameSamples> samples{};
};

// Holds the frames that wait for their send time with blocks of the largest size.
using MicrophoneQueue = SpscQueue<MicrophoneFrame, 128>;

// Cuts a microphone's blocks into timestamped frames at kSampleRate without DC, on the audio
// thread.
class Capture {
 public:
  // `queue` outlives this object. Frames are dropped while it is full.
  Capture(int sample_rate, MicrophoneQueue& queue);

  // Wait-free. Returns false, and captures silence instead, if a sample is not finite.
  bool PushSamples(TimePoint now, std::span<const float> samples);

 private:
  void AppendSamples(std::span<const float> samples);
  void FinishFrame();

  MicrophoneQueue& queue_;
  CaptureTimeline timeline_;
  DcFilter dc_filter_;
  std::optional<Resampler> resampler_;  // Absent at kSampleRate.
  Duration resampler_delay_{};
  MicrophoneFrame frame_;
  size_t filled_count_ = 0;  // The samples of `frame_` that are written.
  size_t stale_count_ = 0;   // From the start of `frame_`, the samples that precede a pause.
};

}  // namespace localemix
