#include "speakers/release_schedule.h"

#include <algorithm>

namespace localemix {

ReleaseSchedule::BucketIterator ReleaseSchedule::FindBucket(Slot slot) {
  // The first slots are nearly always consecutive.
  const size_t index = buckets_.empty() ? 0 : slot - buckets_[0].slot;
  if (index < buckets_.size() && buckets_[index].slot == slot)
    return buckets_.begin() + static_cast<ptrdiff_t>(index);
  return std::ranges::lower_bound(buckets_, slot, {}, &Bucket::slot);
}

void ReleaseSchedule::SetDueSlot(Speaker& speaker, Slot slot) {
  const Entry entry{&speaker, speaker.CanDecodeEarly()};
  if (speaker.next_due_slot == slot) {
    FindBucket(slot)->entries[speaker.schedule_index] = entry;
    return;
  }
  if (speaker.next_due_slot != kDistantFutureSlot) RemoveSpeaker(speaker);
  auto bucket = FindBucket(slot);
  if (bucket == buckets_.end() || bucket->slot != slot) {
    bucket = buckets_.insert(bucket, {slot});
    if (!spare_vectors_.empty()) {
      bucket->entries = std::move(spare_vectors_.back());
      spare_vectors_.pop_back();
    }
  }
  speaker.next_due_slot = slot;
  speaker.schedule_index = bucket->entries.size();
  bucket->entries.push_back(entry);
}

void ReleaseSchedule::RemoveSpeaker(const Speaker& speaker) {
  const auto bucket = FindBucket(speaker.next_due_slot);
  std::vector<Entry>& entries = bucket->entries;
  entries.back().speaker->schedule_index = speaker.schedule_index;
  entries[speaker.schedule_index] = entries.back();
  entries.pop_back();
  if (entries.empty()) EraseBucket(bucket);
}

void ReleaseSchedule::EraseBucket(BucketIterator bucket) {
  bucket->entries.clear();
  spare_vectors_.push_back(std::move(bucket->entries));
  buckets_.erase(bucket);
}

std::span<const ReleaseSchedule::Entry> ReleaseSchedule::TakeFirstSlot() {
  taken_.swap(buckets_.front().entries);
  EraseBucket(buckets_.begin());
  for (const Entry& entry : taken_) entry.speaker->next_due_slot = kDistantFutureSlot;
  return taken_;
}

void ReleaseSchedule::TakeEarlyDecodes(size_t count, std::vector<Speaker*>& speakers) {
  // A shard that decodes few of many voices must not search them all in each slot.
  size_t remaining_count = 16 * BatchDecoder::kBatchSize;
  for (Bucket& bucket : buckets_) {
    for (Entry& entry : bucket.entries) {
      if (count == 0 || remaining_count-- == 0) return;
      if (!std::exchange(entry.can_decode_early, false)) continue;
      speakers.push_back(entry.speaker);
      --count;
    }
  }
}

}  // namespace localemix
