#pragma once

#include <algorithm>
#include <bit>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/prefetch.h"
#include "base/random.h"

namespace localemix {

// A hash table whose entries are contiguous, so that visiting thousands is fast. `Entry` is an
// aggregate whose first member is `PlayerId id`.
template <typename Entry>
class PlayerTable {
 public:
  // Adds the entry if it is absent, which invalidates references.
  Entry& GetEntry(PlayerId id) {
    if (2 * entries_.size() >= buckets_.size()) RebuildBuckets();
    uint32_t& bucket = FindBucket(id);
    if (bucket == kEmptyBucket) {
      bucket = static_cast<uint32_t>(entries_.size());
      entries_.push_back({id});
    }
    return entries_[bucket];
  }

  Entry* FindEntry(PlayerId id) {
    const uint32_t bucket = buckets_.empty() ? kEmptyBucket : FindBucket(id);
    return bucket == kEmptyBucket ? nullptr : &entries_[bucket];
  }

  // Overlaps the cache misses of GetEntry for the `speaker_id` of each of `items`.
  template <typename Items>
  [[gnu::always_inline]] void PrefetchEntries(const Items& items) const {
    if (buckets_.empty()) return;
    const auto get_bucket = [&](const auto& item) -> const uint32_t& {
      return buckets_[HashInteger(ToInteger(item.speaker_id)) & (buckets_.size() - 1)];
    };
    for (const auto& item : items) __builtin_prefetch(&get_bucket(item));
    for (const auto& item : items) {
      const uint32_t bucket = get_bucket(item);
      if (bucket != kEmptyBucket) PrefetchObject(entries_[bucket]);
    }
  }

  std::span<Entry> GetEntries() { return entries_; }

  template <typename Predicate>
  void EraseEntries(Predicate predicate) {
    if (std::erase_if(entries_, predicate) > 0) RebuildBuckets();
  }

 private:
  static constexpr uint32_t kEmptyBucket = UINT32_MAX;

  uint32_t& FindBucket(PlayerId id) {
    for (uint64_t hash = HashInteger(ToInteger(id));; ++hash) {
      uint32_t& bucket = buckets_[hash & (buckets_.size() - 1)];
      if (bucket == kEmptyBucket || entries_[bucket].id == id) return bucket;
    }
  }

  void RebuildBuckets() {
    buckets_.assign(std::bit_ceil(3 * entries_.size() + 8), kEmptyBucket);
    for (uint32_t index = 0; index < entries_.size(); ++index)
      FindBucket(entries_[index].id) = index;
  }

  std::vector<Entry> entries_;
  std::vector<uint32_t> buckets_;  // Indices of `entries_`, with linear probing.
};

}  // namespace localemix
