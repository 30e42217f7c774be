#include "dsp/limiter.h"

#include <algorithm>
#include <cmath>

namespace localemix {
namespace {

constexpr float kReleaseRate = 3;  // Relative increase of the gain per second: 26 dB/s.

}  // namespace

void Limiter::LimitSamples(std::span<float> samples, float peak, Duration duration) {
  if (gain_ == 1 && peak <= kCeiling) return;
  const float released_gain = gain_ * (1 + kReleaseRate * ToSeconds(duration));
  const float target = std::min(released_gain, kCeiling / std::max(peak, kCeiling));

  // An attack is complete at the first sample that the old gain would leave above the ceiling.
  auto ramp_end = samples.end();
  if (target < gain_) {
    const float threshold = kCeiling / gain_;
    ramp_end = std::find_if(samples.begin(), samples.end(),
                            [threshold](float sample) { return std::abs(sample) > threshold; });
  }
  const int ramp_length = static_cast<int>(ramp_end - samples.begin()) / 2;
  const float start = gain_;
  const float slope = (target - start) / static_cast<float>(ramp_length + 1);
  for (int index = 0; index < ramp_length; ++index) {
    const float gain = start + slope * static_cast<float>(index + 1);
    samples[2 * index] *= gain;
    samples[2 * index + 1] *= gain;
  }
  for (float& sample : samples.subspan(2 * ramp_length)) sample *= target;
  gain_ = target;
}

}  // namespace localemix
