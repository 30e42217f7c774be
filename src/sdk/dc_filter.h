#pragma once

#include <cmath>
#include <numbers>
#include <optional>
#include <span>

namespace localemix {

// A first-order high-pass filter that removes a microphone's DC offset.
class DcFilter {
 public:
  explicit DcFilter(int sample_rate) : weight_(2 * std::numbers::pi * kCutoffHertz / sample_rate) {}

  // `samples` is not empty.
  void FilterSamples(std::span<float> samples) {
    // Starting from the first sample avoids a step response.
    double offset = offset_.value_or(samples.front());
    for (float& sample : samples) {
      offset += weight_ * (sample - offset);
      sample -= static_cast<float>(offset);
    }
    offset_ = std::abs(offset) < kMinOffset ? 0 : offset;
  }

  void Reset() { offset_.reset(); }

 private:
  static constexpr double kCutoffHertz = 15;
  static constexpr double kMinOffset = 1e-12;  // Avoids subnormal numbers in digital silence.

  double weight_;
  std::optional<double> offset_;
};

}  // namespace localemix
