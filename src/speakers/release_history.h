#pragma once

#include <algorithm>
#include <array>

#include "speakers/slot_batch.h"

namespace localemix {

// The last frames that one jitter buffer has released, which identify duplicates.
class ReleaseHistory {
 public:
  struct Entry {
    uint32_t sequence = 0;
    std::chrono::duration<int32_t, Duration::period> send_age{};  // From its capture to its pose.
    SiteId ingress_site{};
    bool has_duplicate_path = false;
    uint8_t missing_count = 0;  // As in FrameContent.
  };

  bool IsEmpty() const { return size_ == 0; }
  void Clear() { size_ = 0; }
  void AddFrame(const FrameContent& frame) {
    size_ = std::min(size_ + 1, kCapacity);
    entries_[++newest_index_ % kCapacity] = {
        frame.sequence, std::clamp<Duration>(frame.pose.time - frame.capture_time, 0s, 1000s),
        GetIngressSite(frame.path), frame.duplicate_path != 0, frame.missing_count};
  }
  void PrefetchNewestEntry() const { PrefetchObject(entries_[newest_index_ % kCapacity]); }

  // The oldest entry whose sequence is at least `sequence`, or null.
  Entry* FindEntryFrom(uint32_t sequence) {
    uint32_t age = 0;
    while (age < size_ && SubtractSequences(GetEntry(age).sequence, sequence) >= 0) ++age;
    return age > 0 ? &entries_[(newest_index_ - age + 1) % kCapacity] : nullptr;
  }
  bool StartsBefore(uint32_t sequence) const {
    return size_ > 0 && SubtractSequences(GetEntry(size_ - 1).sequence, sequence) < 0;
  }
  Duration FindMaxSendAge() const {
    Duration max_send_age{};
    for (uint32_t age = 0; age < size_; ++age)
      max_send_age = std::max<Duration>(max_send_age, GetEntry(age).send_age);
    return max_send_age;
  }

 private:
  static constexpr uint32_t kCapacity = 32;

  const Entry& GetEntry(uint32_t age) const { return entries_[(newest_index_ - age) % kCapacity]; }

  uint32_t size_ = 0;
  uint32_t newest_index_ = 0;  // Modulo kCapacity.
  std::array<Entry, kCapacity> entries_;
};

}  // namespace localemix
