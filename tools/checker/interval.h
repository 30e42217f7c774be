#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace localemix {

inline constexpr Duration kUnboundedTime = kDistantFuture.time_since_epoch();

// The closed interval [start, end] on the trace's clock.
struct Interval {
  Duration start{};
  Duration end{};
  LOCALEMIX_FIELDS(start, end)
  bool operator==(const Interval&) const = default;

  Duration GetLength() const { return end - start; }
  bool Contains(Duration time) const { return start <= time && time <= end; }
  bool Overlaps(Interval other) const { return start <= other.end && other.start <= end; }
  Interval Widen(Duration margin) const { return {start - margin, end + margin}; }
};

// Ordered and disjoint.
using IntervalList = std::vector<Interval>;

// Extends the last element if `interval` starts in it or at most `max_gap` after it, and otherwise
// appends `interval`. After an append out of order, UniteIntervals restores the list's invariant.
void AppendInterval(IntervalList& list, Interval interval, Duration max_gap = {});
// Returns the union of `intervals`, with gaps of at most `max_gap` closed.
IntervalList UniteIntervals(std::vector<Interval> intervals, Duration max_gap = {});
// Returns the parts of `minuend` that no element of `subtrahends` covers.
IntervalList SubtractIntervals(Interval minuend, const IntervalList& subtrahends);

inline bool OverlapsAny(const IntervalList& list, Interval interval) {
  const auto next = std::ranges::lower_bound(list, interval.start, {}, &Interval::end);
  return next != list.end() && next->start <= interval.end;
}

// Returns the elements of the ordered `times` that `interval` contains.
inline std::span<const Duration> FindTimes(std::span<const Duration> times, Interval interval) {
  const auto first = std::lower_bound(times.begin(), times.end(), interval.start);
  return {first, std::upper_bound(first, times.end(), interval.end)};
}

}  // namespace localemix
