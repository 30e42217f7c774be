#pragma once

#include "sdk/device_clock.h"
#include "sdk/playout_renderer.h"
#include "sdk/resampler.h"

namespace localemix {

// Plays scheduled mixes on an output device, at that device's sample rate and drift. A sample
// leaves one block after its play time, because the whole block must be due when it is pulled.
// One thread may enqueue while another pulls. Both are wait-free.
class Playout {
 public:
  explicit Playout(int sample_rate);

  void EnqueueMix(const ScheduledMix& mix) { renderer_.EnqueueMix(mix); }
  // Fills `output` with interleaved stereo samples between -1 and 1.
  void PullSamples(TimePoint now, std::span<float> output);
  // Adds the left channel to `output`, with a gain that moves from `start_gain` to `end_gain`.
  void AddMonoSamples(TimePoint now, float start_gain, float end_gain, std::span<float> output);

 private:
  void StartBlock(TimePoint now, size_t frame_count);
  // Produces the next part of that block at the device's rate.
  void ConvertSamples(std::span<float> output);
  // Produces samples at kSampleRate on the device's clock.
  void ProduceSamples(std::span<float> output);
  // Removes all audio from the renderer and the resamplers.
  void DiscardSignal();

  DeviceClock clock_;
  PlayoutRenderer renderer_;
  Resampler time_scaler_{kOutputChannels, kSampleRate, kSampleRate};
  std::optional<Resampler> rate_converter_;  // Absent at kSampleRate.
  // The local clock's sample index of the next output of `time_scaler_`, and its increment.
  double position_ = 0;
  double position_step_ = 1;
};

}  // namespace localemix
