#pragma once

#include <array>

#include "dsp/kernel.h"

namespace localemix {

// Two equal one-pole sections for each ear, which together fall by 12 dB for each octave. With the
// pole at 0 it passes its input unchanged, so it can be inserted and removed without a click.
class LowPassFilter {
 public:
  // Returns the pole that attenuates `cutoff_frequency` by 3 dB. That is 0 for the frequency 0, and
  // from half of `sample_rate` on.
  static float ComputePole(int cutoff_frequency, int sample_rate);

  LowPassFilter() = default;
  explicit LowPassFilter(float pole) : pole_(pole) {}

  float GetPole() const { return pole_; }
  // Whether it would add a sound to its output for a silent input.
  bool IsRinging() const { return state_ != State{}; }
  // Adds the filtered `input` to `output`. Meanwhile the pole moves linearly to `pole`.
  void AddFilteredSamples(StereoView input, size_t sample_count, float pole, StereoView output);

 private:
  using State = std::array<std::array<float, 2>, 2>;  // By ear, then by section.

  float pole_ = 0;
  State state_{};
};

}  // namespace localemix
