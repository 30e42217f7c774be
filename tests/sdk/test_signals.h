#pragma once

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <span>
#include <vector>

#include "base/random.h"

namespace localemix {

inline constexpr float kToneAmplitude = 0.5F;

inline float SampleTone(double frequency, double seconds) {
  return kToneAmplitude * static_cast<float>(std::sin(2 * std::numbers::pi * frequency * seconds));
}

inline std::vector<float> MakeTone(double frequency, double sample_rate, size_t first_index,
                                   size_t sample_count) {
  std::vector<float> samples(sample_count);
  for (float& sample : samples)
    sample = SampleTone(frequency, static_cast<double>(first_index++) / sample_rate);
  return samples;
}

// Low-frequency noise at -46 dBFS.
class RoomNoise {
 public:
  float DrawSample() {
    return sample_ = 0.95F * sample_ + 0.0054F * static_cast<float>(random_.DrawFraction() - 0.5);
  }

 private:
  Random random_{1};
  float sample_ = 0;
};

inline double MeasureRms(std::span<const float> samples) {
  const double energy = std::inner_product(samples.begin(), samples.end(), samples.begin(), 0.0);
  return std::sqrt(energy / static_cast<double>(samples.size()));
}

inline std::vector<float> ExtractChannel(std::span<const float> stereo, size_t channel) {
  std::vector<float> samples;
  for (size_t index = channel; index < stereo.size(); index += 2) samples.push_back(stereo[index]);
  return samples;
}

// Returns the index of the first sample whose magnitude exceeds `threshold`, or the size.
inline size_t FindOnset(std::span<const float> samples, float threshold) {
  return std::find_if(samples.begin(), samples.end(),
                      [&](float sample) { return std::abs(sample) > threshold; }) -
         samples.begin();
}

}  // namespace localemix
