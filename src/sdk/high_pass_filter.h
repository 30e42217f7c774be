#pragma once

#include <array>
#include <cmath>
#include <numbers>

#include "protocol/media.h"

namespace localemix {

// Two cascaded second-order Butterworth sections at kSampleRate.
class HighPassFilter {
 public:
  explicit HighPassFilter(double cutoff_hertz) {
    const double omega = 2 * std::numbers::pi * cutoff_hertz / kSampleRate;
    const double alpha = std::sin(omega) / std::numbers::sqrt2;
    b0_ = (1 + std::cos(omega)) / 2 / (1 + alpha);
    a1_ = -2 * std::cos(omega) / (1 + alpha);
    a2_ = (1 - alpha) / (1 + alpha);
  }

  double FilterSample(double sample) {
    for (auto& [first, second] : states_) {
      const double output = b0_ * sample + first + kBias;
      first = second - 2 * b0_ * sample - a1_ * output;
      second = b0_ * sample - a2_ * output;
      sample = output;
    }
    return sample;
  }

 private:
  static constexpr double kBias = 1e-18;  // Avoids subnormal numbers in digital silence.

  double b0_;
  double a1_;
  double a2_;
  std::array<std::pair<double, double>, 2> states_{};
};

}  // namespace localemix
