#pragma once

#include <algorithm>

namespace localemix {

// The extremes of the values added in the last one to two periods.
class WindowedRange {
 public:
  explicit WindowedRange(double first_value = 0)
      : current_{first_value, first_value}, previous_(current_) {}

  // `elapsed_periods` is the time since the previous value, as a fraction of the period.
  void AddValue(double elapsed_periods, double value) {
    age_ += elapsed_periods;
    if (age_ >= 1) {
      previous_ = current_;
      current_ = {value, value};
      age_ = 0;
    }
    current_ = {std::min(current_.minimum, value), std::max(current_.maximum, value)};
  }

  void ShiftValues(double offset) {
    for (Range* range : {&current_, &previous_})
      *range = {range->minimum + offset, range->maximum + offset};
  }

  double GetMinimum() const { return std::min(current_.minimum, previous_.minimum); }
  double GetMaximum() const { return std::max(current_.maximum, previous_.maximum); }
  double GetSpread() const { return GetMaximum() - GetMinimum(); }

 private:
  struct Range {
    double minimum;
    double maximum;
  };

  double age_ = 0;
  Range current_;
  Range previous_;
};

}  // namespace localemix
