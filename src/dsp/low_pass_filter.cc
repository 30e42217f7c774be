#include "dsp/low_pass_filter.h"

#include <cmath>
#include <numbers>

namespace localemix {
namespace {

// Added to the input, so that a decaying state never becomes a subnormal number, which is slow.
constexpr float kBias = 1e-20F;
constexpr float kSilentLevel = 1e-6F;

}  // namespace

float LowPassFilter::ComputePole(int cutoff_frequency, int sample_rate) {
  if (cutoff_frequency == 0 || 2 * cutoff_frequency >= sample_rate) return 0;
  // Solves (1 - pole)^2 / (1 - 2 pole cos(angle) + pole^2) = power for one section.
  const double power = 1 / std::numbers::sqrt2;
  const double angle = 2 * std::numbers::pi * cutoff_frequency / sample_rate;
  const double half_sum = (1 - power * std::cos(angle)) / (1 - power);
  return static_cast<float>(half_sum - std::sqrt(half_sum * half_sum - 1));
}

void LowPassFilter::AddFilteredSamples(StereoView input, size_t sample_count, float pole,
                                       StereoView output) {
  const float step = (pole - pole_) / static_cast<float>(sample_count);
  State state = state_;  // A copy stays in registers.
  float current_pole = pole_;
  const auto filter_sample = [&](float sample, std::array<float, 2>& sections) {
    sample += kBias;
    for (float& section : sections)
      sample = section = current_pole * section + (1 - current_pole) * sample;
    return sample;
  };
  for (size_t index = 0; index < sample_count; ++index) {
    current_pole += step;
    output.left[index] += filter_sample(input.left[index], state[0]);
    output.right[index] += filter_sample(input.right[index], state[1]);
  }
  *this = LowPassFilter(pole);
  for (const auto& sections : state) {
    if (std::abs(sections[0]) + std::abs(sections[1]) > kSilentLevel) state_ = state;
  }
}

}  // namespace localemix
