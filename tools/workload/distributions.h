#pragma once

// Random draws with a fixed algorithm. Those of <random> differ between standard libraries.

#include <algorithm>
#include <cmath>
#include <numbers>
#include <span>

#include "base/geometry.h"
#include "base/random.h"
#include "base/time.h"

namespace localemix {

inline double DrawUniform(Random& random, double minimum, double maximum) {
  return minimum + (maximum - minimum) * random.DrawFraction();
}

// Durations are whole milliseconds, which keeps the trace's files short.
inline Duration DrawUniformDuration(Random& random, Duration minimum, Duration maximum) {
  return std::chrono::floor<std::chrono::milliseconds>(minimum +
                                                       (maximum - minimum) * random.DrawFraction());
}

inline Duration DrawLogUniformDuration(Random& random, Duration minimum, Duration maximum) {
  const double ratio = ToMilliseconds(maximum) / ToMilliseconds(minimum);
  return std::chrono::round<std::chrono::milliseconds>(minimum *
                                                       std::pow(ratio, random.DrawFraction()));
}

template <typename Sequence>
const auto& DrawElement(Random& random, const Sequence& elements) {
  return elements[random() % elements.size()];
}

// At least 1 ms.
inline Duration DrawExponentialDuration(Random& random, Duration mean) {
  return 1ms +
         std::chrono::floor<std::chrono::milliseconds>(-mean * std::log1p(-random.DrawFraction()));
}

// A horizontal unit vector.
inline Vector3 DrawDirection(Random& random) {
  const auto angle = static_cast<float>(DrawUniform(random, 0, 2 * std::numbers::pi));
  return {std::cos(angle), std::sin(angle), 0};
}

// Uniform over a horizontal disc around the origin.
inline Vector3 DrawOffset(Random& random, float radius) {
  const auto distance = static_cast<float>(radius * std::sqrt(random.DrawFraction()));
  return DrawDirection(random) * distance;
}

inline double DrawLogNormal(Random& random, double median, double sigma) {
  const double magnitude = std::sqrt(-2 * std::log1p(-random.DrawFraction()));
  return median * std::exp(sigma * magnitude * DrawDirection(random).x);
}

// `cumulative_weights` holds the running sums of the weights.
inline size_t DrawWeightedIndex(Random& random, std::span<const double> cumulative_weights) {
  const double value = random.DrawFraction() * cumulative_weights.back();
  return std::upper_bound(cumulative_weights.begin(), cumulative_weights.end() - 1, value) -
         cumulative_weights.begin();
}

}  // namespace localemix
