#pragma once

#include <array>
#include <span>

#include "sdk/capture_bounds.h"
#include "sdk/capture_timeline.h"
#include "sdk/dc_filter.h"
#include "sdk/resampler.h"
#include "sdk/spsc_queue.h"

namespace localemix {

struct MicrophoneFrame : FrameStamp {
  std::array<float, kFrameSamples> samples{};
  // `capture_time` is an estimate. Adding these gives the bounds of the true time.
  Duration min_time_error{};
  Duration max_time_error{};
  Duration device_time{};  // Of the first sample. See CaptureBounds.

  TimePoint GetEarliestCaptureTime() const {
    return capture_time + std::min(min_time_error, max_time_error);
  }
  TimePoint GetLatestCaptureTime() const { return capture_time + max_time_error; }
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
  // Lowers `frame.max_time_error` by the callbacks that have followed its block. Thread-safe.
  void TightenBounds(MicrophoneFrame& frame) const;

 private:
  void AppendSamples(std::span<const float> samples);
  void FinishFrame();

  MicrophoneQueue& queue_;
  int sample_rate_;
  CaptureTimeline timeline_;
  CaptureBounds bounds_;
  int64_t sample_count_ = 0;  // Pushed so far.
  int64_t frame_count_ = 0;   // Finished so far.
  DcFilter dc_filter_;
  std::optional<Resampler> resampler_;  // Absent at kSampleRate.
  Duration resampler_delay_{};
  MicrophoneFrame frame_;
  size_t filled_count_ = 0;  // The samples of `frame_` that are written.
  size_t stale_count_ = 0;   // From the start of `frame_`, the samples that precede a pause.
};

}  // namespace localemix
