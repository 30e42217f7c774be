#pragma once

#include <cmath>
#include <vector>

#include "base/random.h"
#include "protocol/media.h"

namespace localemix {

// The path from an output device to a microphone whose clock drifts against it.
class LoudspeakerRoom {
 public:
  // `delay` covers both devices and the air. The direct sound has the gain `gain`, and reflections
  // follow it for 60 ms. The microphone's clock is faster by the share `drift`.
  LoudspeakerRoom(int output_sample_rate, Duration delay, float gain, double drift, uint64_t seed)
      : sample_rate_(output_sample_rate), drift_(drift) {
    Random random(seed);
    taps_.push_back({ToSeconds(delay), gain});
    for (int index = 0; index < 6; ++index) {
      const double lag = 0.06 * random.DrawFraction();
      const double sign = index % 2 == 0 ? 1 : -1;
      taps_.push_back(
          {ToSeconds(delay) + lag, static_cast<float>(sign * 0.3 * gain * std::exp(-lag / 0.02))});
    }
  }

  // `first_index` counts the output device's samples from the time 0.
  void PlaySamples(size_t first_index, std::span<const float> stereo) {
    played_.resize(first_index);
    for (size_t index = 0; index < stereo.size(); index += 2)
      played_.push_back(std::clamp((stereo[index] + stereo[index + 1]) / 2, -1.0F, 1.0F));
  }

  // `seconds` is on the microphone's clock.
  float SampleEcho(double seconds) const {
    float sum = 0;
    for (const Tap& tap : taps_) {
      const double position = (seconds / (1 + drift_) - tap.seconds) * sample_rate_;
      if (position < 0 || position + 1 >= static_cast<double>(played_.size())) continue;
      const auto index = static_cast<size_t>(position);
      const auto fraction = static_cast<float>(position - static_cast<double>(index));
      sum += tap.gain * std::lerp(played_[index], played_[index + 1], fraction);
    }
    return sum;
  }

 private:
  struct Tap {
    double seconds = 0;
    float gain = 0;
  };

  int sample_rate_;
  double drift_;
  std::vector<Tap> taps_;
  std::vector<float> played_;
};

}  // namespace localemix
