#include "sdk/range_history.h"

#include <algorithm>

namespace localemix {
namespace {

// Exceeds the longest microphone block, the error of its capture time and a stall of the driver.
constexpr Duration kRetention = 3s;
// Beyond this count, the oldest two changes merge into one with the shorter range.
constexpr size_t kMaxChangeCount = 1024;

}  // namespace

void RangeHistory::SetRange(TimePoint now, float range) {
  const std::lock_guard lock(mutex_);
  if (range == changes_.back().range) return;
  changes_.push_back({std::max(now, changes_.back().time), range});
  while (changes_.size() > kMaxChangeCount || changes_[1].time < now - kRetention) {
    if (changes_[1].time >= now - kRetention)
      changes_[1].range = std::min(changes_[0].range, changes_[1].range);
    changes_.pop_front();
  }
}

float RangeHistory::FindMinRange(TimePoint start, TimePoint end) const {
  const std::lock_guard lock(mutex_);
  // The oldest change also stands for all time before it.
  auto change =
      std::ranges::upper_bound(changes_.begin() + 1, changes_.end(), start, {}, &Change::time);
  float range = change[-1].range;
  for (; change != changes_.end() && change->time < end; ++change)
    range = std::min(range, change->range);
  return range;
}

}  // namespace localemix
