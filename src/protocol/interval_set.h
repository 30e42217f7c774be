#pragma once

#include <algorithm>
#include <vector>

#include "protocol/clock_sync.h"

namespace localemix {

// A union of time intervals.
class IntervalSet {
 public:
  // Disjoint and ascending.
  const std::vector<TimeInterval>& GetIntervals() const { return intervals_; }

  void AddInterval(TimeInterval added) {
    auto first = std::ranges::lower_bound(intervals_, added.start, {}, &TimeInterval::end);
    auto last = first;
    for (; last != intervals_.end() && last->start <= added.end; ++last) added = added.Unite(*last);
    intervals_.insert(intervals_.erase(first, last), added);
  }

  // Returns the parts of `interval` that the set does not contain.
  std::vector<TimeInterval> ListUncoveredParts(TimeInterval interval) const {
    std::vector<TimeInterval> parts;
    for (const TimeInterval covered : intervals_) {
      if (!covered.Overlaps(interval)) continue;
      if (interval.start < covered.start) parts.push_back({interval.start, covered.start});
      interval.start = covered.end;
    }
    if (interval.start < interval.end) parts.push_back(interval);
    return parts;
  }

  // Removes the earliest intervals until at most `count` remain.
  void KeepLatest(ptrdiff_t count) {
    if (std::ssize(intervals_) > count)
      intervals_.erase(intervals_.begin(), intervals_.end() - count);
  }

 private:
  std::vector<TimeInterval> intervals_;
};

}  // namespace localemix
