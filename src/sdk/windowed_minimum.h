#pragma once

#include <algorithm>

namespace localemix {

// The minimum of the values added in the last one to two periods.
class WindowedMinimum {
 public:
  // Starts as if zero had just been added.
  explicit WindowedMinimum(double period) : period_(period) {}

  // `elapsed` is the time since the previous value, in the unit of the period.
  void AddValue(double elapsed, double value) {
    age_ += elapsed;
    if (age_ >= period_) {
      previous_ = current_;
      current_ = value;
      age_ = 0;
    }
    current_ = std::min(current_, value);
  }

  void ShiftValues(double offset) {
    current_ += offset;
    previous_ += offset;
  }

  double GetMinimum() const { return std::min(current_, previous_); }

 private:
  double period_;
  double age_ = 0;
  double current_ = 0;
  double previous_ = 0;
};

}  // namespace localemix
