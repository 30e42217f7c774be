#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

namespace localemix {

// The last `Size` samples. It starts with that many copies of `initial_value`.
template <typename T, size_t Size>
class SampleWindow {
 public:
  explicit SampleWindow(T initial_value = {}) { values_.fill(initial_value); }

  void AddSample(T value) { values_[count_++ % Size] = value; }

  T FindMin() const { return std::ranges::min(values_); }
  T FindMax() const { return std::ranges::max(values_); }
  T FindMedian() const {
    std::array<T, Size> values = values_;
    std::ranges::nth_element(values, values.begin() + Size / 2);
    return values[Size / 2];
  }

 private:
  std::array<T, Size> values_;
  size_t count_ = 0;
};

}  // namespace localemix
