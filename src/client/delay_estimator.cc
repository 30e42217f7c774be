#include "client/delay_estimator.h"

#include <algorithm>
#include <functional>

namespace localemix {
namespace {

constexpr Duration kIntervalDuration = 250ms;
// A stall can straddle two intervals, so the two highest maxima are outliers.
constexpr size_t kOutlierCount = 2;

}  // namespace

void DelayEstimator::AddSample(TimePoint now, Duration delay) {
  if (now >= interval_end_) {
    interval_end_ = now + kIntervalDuration;
    interval_index_ = (interval_index_ + 1) % maxima_.size();
  } else if (delay <= maxima_[interval_index_]) {
    return;
  }
  maxima_[interval_index_] = delay;
  auto sorted = maxima_;
  std::sort(sorted.begin(), sorted.end(), std::greater());
  bound_ = sorted[kOutlierCount];
}

}  // namespace localemix
