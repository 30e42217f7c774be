#pragma once

#include <span>

#include "base/time.h"

namespace localemix {

// Keeps one listener's mixes below full scale. Both channels get the same gain, which preserves
// direction. It looks ahead only within a mix, so it adds no delay.
class Limiter {
 public:
  // Leaves room for the overshoot of the codec.
  static constexpr float kCeiling = 0.7F;

  // `samples` are interleaved stereo that lasts `duration`, and `peak` is their largest magnitude.
  void LimitSamples(std::span<float> samples, float peak, Duration duration);

 private:
  float gain_ = 1;
};

}  // namespace localemix
