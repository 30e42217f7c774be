#pragma once

#include <vector>

#include "mixing/ear_cues.h"

namespace localemix {

// Computes the samples of the mixes of one scene.
class MixRenderer {
 public:
  using History = decltype(MixListener::half_rate_history);

  explicit MixRenderer(SampleLayout layout) : layout_(layout) {}

  // Mixes the voices that can be rounded, for a group of crowded mixes, in one pass over the
  // scene's samples. Leaves the other voices in GainJob::float_gains.
  void MultiplyCrowd(const Scene& scene, const GainScene& gain_scene, ProductRate rate,
                     std::span<GainJob> jobs);
  // Adds `taps` to a mix of that group, and prefetches `next_samples` for the next one.
  StereoView FinishCrowdMix(const Scene& scene, size_t mix_index, const MixTaps& taps,
                            std::span<const float* const> next_samples, History& history);
  // Renders a mix that consists of `taps`. The result of either is valid until the next call.
  StereoView RenderMix(const Scene& scene, const MixTaps& taps);

 private:
  size_t CountSamples(const Scene& scene) const {
    return layout_.CountSamples(scene.window.length * kSlotDuration);
  }
  void ClearRamps(std::span<const GainRow> rows);
  void AddMixTaps(const Scene& scene, const MixTaps& taps,
                  std::span<const float* const> next_samples, StereoView channels);

  SampleLayout layout_;
  // Of a single mix, and what its previous gains and cues would add. That is added faded out.
  AlignedSamples channels_ = AlignedSamples(2 * kFrameSamples);
  AlignedSamples ramp_ = AlignedSamples(2 * kFrameSamples);

  // The same for the integer product of a group.
  ProductRate rate_ = ProductRate::kFull;
  MixBuffers crowd_channels_;
  MixBuffers crowd_ramps_;
  AlignedSamples crowd_samples_;   // Both point into it.
  std::vector<uint8_t> has_ramp_;  // By mix.
  std::vector<GainRow> rows_;
  ColumnSet used_columns_;  // Those that any mix of the group may multiply.
};

}  // namespace localemix
