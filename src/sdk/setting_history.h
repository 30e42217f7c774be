#pragma once

#include <algorithm>
#include <deque>
#include <mutex>

#include "base/time.h"

namespace localemix {

// The audience that the game has chosen for each capture time. A microphone block reaches the
// library up to a second later, when the choice may be another. `Narrow(first, second)` returns the
// audience that two have in common. Thread-safe.
template <typename Value, auto Narrow>
class SettingHistory {
 public:
  explicit SettingHistory(const Value& value) : changes_(1) { changes_.front().value = value; }

  // `value` applies from `now` on.
  void SetValue(TimePoint now, const Value& value) {
    const std::lock_guard lock(mutex_);
    if (value == changes_.back().value) return;
    changes_.push_back({std::max(now, changes_.back().time), value});
    while (changes_.size() > kMaxChangeCount || changes_[1].time < now - kRetention) {
      if (changes_[1].time >= now - kRetention)
        changes_[1].value = Narrow(changes_[0].value, changes_[1].value);
      changes_.pop_front();
    }
  }

  // What all times from `start` to `end` have in common.
  Value FindNarrowestValue(TimePoint start, TimePoint end) const {
    const std::lock_guard lock(mutex_);
    // The oldest change also stands for all time before it.
    auto change =
        std::ranges::upper_bound(changes_.begin() + 1, changes_.end(), start, {}, &Change::time);
    Value value = change[-1].value;
    for (; change != changes_.end() && change->time < end; ++change)
      value = Narrow(value, change->value);
    return value;
  }

 private:
  // Exceeds the longest microphone block, the error of its capture time and a stall of the driver.
  static constexpr Duration kRetention = 3s;
  // Beyond this count, the oldest two changes merge.
  static constexpr size_t kMaxChangeCount = 1024;

  struct Change {
    TimePoint time = kDistantPast;
    Value value{};
  };

  mutable std::mutex mutex_;
  std::deque<Change> changes_;  // Oldest first. Never empty.
};

}  // namespace localemix
