#pragma once

#include <cmath>
#include <complex>
#include <numbers>
#include <span>
#include <vector>

#include "protocol/media.h"

namespace localemix {

struct Tone {
  double hertz = 500;
  double amplitude = 0.5;

  // The mono samples of the tone's 20 ms frame number `frame_index`.
  std::vector<float> MakeFrame(size_t frame_index) const {
    std::vector<float> samples(kFrameSamples);
    for (size_t index = 0; index < kFrameSamples; ++index) {
      samples[index] = amplitude * std::sin(GetPhase(frame_index * kFrameSamples + index));
    }
    return samples;
  }

  // The amplitude and phase at this tone's frequency of one channel of `samples`.
  std::complex<double> MeasureChannel(std::span<const float> samples, size_t channel,
                                      size_t channel_count = 2) const {
    std::complex<double> sum;
    const size_t count = samples.size() / channel_count;
    for (size_t index = 0; index < count; ++index) {
      sum += std::polar(1.0, -GetPhase(index)) * double{samples[index * channel_count + channel]};
    }
    return sum * (2.0 / static_cast<double>(count));
  }

  double GetPhase(size_t sample_index) const {
    return 2 * std::numbers::pi * hertz * static_cast<double>(sample_index) / kSampleRate;
  }
};

}  // namespace localemix
