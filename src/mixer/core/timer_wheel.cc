#include "mixer/core/timer_wheel.h"

namespace localemix {

std::span<const uint32_t> TimerWheel::TakeDueTimers(Slot slot) {
  due_indexes_.clear();
  const Slot last_slot = std::min(slot, first_slot_ + kBucketCount - 1);
  for (Slot bucket_slot = first_slot_; bucket_slot <= last_slot; ++bucket_slot) {
    std::vector<uint32_t>& bucket = buckets_[bucket_slot & (kBucketCount - 1)];
    for (const uint32_t index : bucket) {
      if (timers_[index].bucket_slot != bucket_slot) continue;
      timers_[index].bucket_slot = kDistantFutureSlot;
      due_indexes_.push_back(index);
    }
    bucket.clear();
  }
  first_slot_ = slot;
  std::erase_if(due_indexes_, [&](uint32_t index) {
    const bool is_early = timers_[index].due_slot > slot;
    is_early ? EnqueueTimer(index) : CancelTimer(index);
    return is_early;
  });
  return due_indexes_;
}

Slot TimerWheel::FindNextSlot() const {
  for (Slot slot = first_slot_; slot < first_slot_ + kBucketCount; ++slot) {
    if (!buckets_[slot & (kBucketCount - 1)].empty()) return slot;
  }
  return kDistantFutureSlot;
}

}  // namespace localemix
