#pragma once

#include <vector>

#include "mixing/ear_cues.h"

namespace localemix {

// Computes the samples of a group of mixes of one scene, which share one pass over its samples.
class MixRenderer {
 public:
  explicit MixRenderer(SampleLayout layout) : layout_(layout) {}

  // Starts a group of at most `max_mix_count` mixes that have rows in the gain matrices.
  void StartCrowd(const Scene& scene, size_t max_mix_count);
  GainRow GetGainRow(size_t mix_index) { return {gains_, gain_changes_, mix_index}; }
  // Renders that group. `taps` has an element for each mix.
  void RenderCrowd(const Scene& scene, std::span<const MixTaps> taps);
  // Renders a group of one mix that consists of `taps`. It may come between the calls above.
  void RenderMix(const Scene& scene, const MixTaps& taps);

  // Returns the samples of a mix of the last rendered group.
  StereoView GetChannels(size_t mix_index) { return GetSteadyProduct().GetOutput(mix_index); }

 private:
  GainProduct GetSteadyProduct() { return {gains_, padded_size_, channels_.data()}; }
  GainProduct GetRampProduct() { return {gain_changes_, ramp_size_, ramps_.data()}; }
  void ClearChannels(const Scene& scene, size_t mix_count);
  void ClearRamps(size_t mix_count);
  void FadeInMix(size_t mix_index);
  void AddCrowdTaps(const Scene& scene, std::span<const MixTaps> taps);

  SampleLayout layout_;
  size_t padded_size_ = 0;  // These two count the samples of one channel.
  size_t ramp_size_ = 0;
  GainMatrix gains_;
  GainMatrix gain_changes_;
  AlignedSamples channels_;
  // What the previous mix's gains and cues would add to `channels_`. It is added faded out.
  AlignedSamples ramps_;
};

}  // namespace localemix
