#include "checker/interval.h"

namespace localemix {

void AppendInterval(IntervalList& list, Interval interval, Duration max_gap) {
  if (list.empty() || interval.start < list.back().start ||
      interval.start - list.back().end > max_gap) {
    list.push_back(interval);
  } else {
    list.back().end = std::max(list.back().end, interval.end);
  }
}

IntervalList UniteIntervals(std::vector<Interval> intervals, Duration max_gap) {
  std::ranges::sort(intervals, {}, &Interval::start);
  IntervalList united;
  for (const Interval& interval : intervals) AppendInterval(united, interval, max_gap);
  return united;
}

IntervalList SubtractIntervals(Interval minuend, const IntervalList& subtrahends) {
  IntervalList remainder;
  auto next = std::ranges::lower_bound(subtrahends, minuend.start, {}, &Interval::end);
  for (; next != subtrahends.end() && next->start < minuend.end; ++next) {
    if (minuend.start < next->start) remainder.push_back({minuend.start, next->start});
    minuend.start = next->end;
  }
  if (minuend.start < minuend.end) remainder.push_back(minuend);
  return remainder;
}

}  // namespace localemix
