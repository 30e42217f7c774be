#pragma once

#include <array>
#include <span>
#include <vector>

#include "mixing/timeline.h"

namespace localemix {

// At most one timer for each of a dense set of indexes, in constant time and without allocation.
class TimerWheel {
 public:
  // Has no effect if the timer of `index` is due earlier.
  void ScheduleTimer(uint32_t index, Slot slot) {
    if (index >= timers_.size()) timers_.resize(index + 1);
    if (slot >= timers_[index].due_slot) return;
    timers_[index].due_slot = slot;
    if (slot < timers_[index].bucket_slot) EnqueueTimer(index);
  }
  // As ScheduleTimer, but also postpones the timer.
  void SetTimer(uint32_t index, Slot slot) {
    if (index >= timers_.size() || slot <= timers_[index].due_slot)
      return ScheduleTimer(index, slot);
    timers_[index].due_slot = slot;  // Its bucket passes it on.
  }
  void CancelTimer(uint32_t index) {
    if (index < timers_.size()) timers_[index] = {};
  }
  void PrefetchTimer(uint32_t index) const {
    if (index < timers_.size()) __builtin_prefetch(&timers_[index]);
  }

  // Cancels and returns the timers that are due by `slot`, which never decreases. The result is
  // valid until the next call.
  std::span<const uint32_t> TakeDueTimers(Slot slot);
  // No timer is due before this slot.
  Slot FindNextSlot() const;

 private:
  // Exceeds the interval of keepalives. A later timer passes through several buckets.
  static constexpr Slot kBucketCount = 64;

  struct Timer {
    Slot due_slot = kDistantFutureSlot;
    Slot bucket_slot = kDistantFutureSlot;  // Its entries in other buckets are obsolete.
  };

  void EnqueueTimer(uint32_t index) {
    Timer& timer = timers_[index];
    // Distant timers share a bucket, so that they share a wake-up.
    const Slot horizon = (first_slot_ + kBucketCount - 1) & -(kBucketCount / 2);
    timer.bucket_slot = std::clamp(timer.due_slot, first_slot_, horizon);
    buckets_[timer.bucket_slot & (kBucketCount - 1)].push_back(index);
  }

  std::vector<Timer> timers_;
  std::array<std::vector<uint32_t>, kBucketCount> buckets_;  // By slot modulo kBucketCount.
  Slot first_slot_ = kDistantPastSlot;                       // Of the last TakeDueTimers.
  std::vector<uint32_t> due_indexes_;
};

}  // namespace localemix
