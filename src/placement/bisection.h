#pragma once

#include <cmath>

namespace localemix {

// Returns the largest value up to `max_value` that satisfies the monotonic `predicate`, or else 0.
template <typename Predicate>
float FindLargestValue(float max_value, const Predicate& predicate) {
  constexpr int kBisectionCount = 13;
  if (predicate(max_value)) return max_value;
  float value = 0;
  for (int index = 1; index <= kBisectionCount; ++index) {
    const float candidate = value + std::ldexp(max_value, -index);
    if (predicate(candidate)) value = candidate;
  }
  return value;
}

}  // namespace localemix
