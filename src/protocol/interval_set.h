#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/clock_sync.h"

namespace localemix {

// Absent if they have no common time. One whose end precedes its start is empty.
inline std::optional<TimeInterval> IntersectIntervals(TimeInterval left, TimeInterval right) {
  const TimeInterval common{std::max(left.start, right.start), std::min(left.end, right.end)};
  return common.start <= common.end ? std::optional(common) : std::nullopt;
}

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

  bool ContainsInterval(TimeInterval interval) const {
    const auto found = std::ranges::lower_bound(intervals_, interval.end, {}, &TimeInterval::end);
    return found != intervals_.end() && found->start <= interval.start;
  }

  // Returns the parts of `interval` that the set contains.
  std::vector<TimeInterval> ListCoveredParts(TimeInterval interval) const {
    std::vector<TimeInterval> parts;
    for (const TimeInterval covered : intervals_) {
      if (const auto part = IntersectIntervals(covered, interval)) parts.push_back(*part);
    }
    return parts;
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
