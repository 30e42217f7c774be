#pragma once

#include "sdk/device_clock.h"
#include "sdk/mix_renderer.h"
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

 private:
  DeviceClock clock_;
  Resampler resampler_;
  MixRenderer renderer_;
};

}  // namespace localemix
