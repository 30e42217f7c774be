#pragma once

#include <vector>

#include "speakers/speaker.h"

namespace localemix {

// The speakers of one shard that have a waiting frame, by the slot in which it falls due.
class ReleaseSchedule {
 public:
  struct Entry {
    Speaker* speaker = nullptr;
    bool can_decode_early = false;  // A hint. See Speaker::CanDecodeEarly.
  };

  Slot GetFirstSlot() const { return buckets_.empty() ? kDistantFutureSlot : buckets_[0].slot; }
  // Adds `speaker`, which has a waiting frame, or moves it.
  void SetDueSlot(Speaker& speaker, Slot slot);
  // Removes the speakers of the first slot. The result is valid until the next call.
  std::span<const Entry> TakeFirstSlot();
  // Appends up to `count` speakers whose next frame can be decoded early to `speakers`, the most
  // urgent first, and lists none of those frames again.
  void TakeEarlyDecodes(size_t count, std::vector<Speaker*>& speakers);

 private:
  struct Bucket {
    Slot slot = 0;
    std::vector<Entry> entries;  // Never empty.
  };
  using BucketIterator = std::vector<Bucket>::iterator;

  // The first bucket from `slot` on.
  BucketIterator FindBucket(Slot slot);
  void RemoveSpeaker(const Speaker& speaker);
  void EraseBucket(BucketIterator bucket);

  std::vector<Bucket> buckets_;                    // Ascending.
  std::vector<std::vector<Entry>> spare_vectors_;  // Empty, with their capacities.
  std::vector<Entry> taken_;
};

}  // namespace localemix
