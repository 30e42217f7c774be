#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <iterator>

#include "map/copy_on_write.h"

namespace localemix {

// A hash map in many shards, each copied on write. A copy takes constant time, and an update copies
// or rehashes at most one shard.
template <typename Id, typename Record>
class ShardedMap {
 public:
  static constexpr size_t kShardCount = 256;
  using ShardMap = absl::flat_hash_map<Id, Record>;

  // Supports only range-based `for`.
  class Iterator {
   public:
    explicit Iterator(const ShardedMap& map) : map_(map), entry_(map.GetShard(0).begin()) {
      SkipExhaustedShards();
    }

    const auto& operator*() const { return *entry_; }
    void operator++() {
      ++entry_;
      SkipExhaustedShards();
    }
    bool operator==(std::default_sentinel_t /*end*/) const { return shard_index_ == kShardCount; }

   private:
    void SkipExhaustedShards() {
      while (entry_ == map_.GetShard(shard_index_).end() && ++shard_index_ < kShardCount) {
        entry_ = map_.GetShard(shard_index_).begin();
      }
    }

    const ShardedMap& map_;
    size_t shard_index_ = 0;
    typename ShardMap::const_iterator entry_;
  };

  // NOLINTBEGIN(readability-identifier-naming): the interface of a standard container.
  Iterator begin() const { return Iterator(*this); }
  std::default_sentinel_t end() const { return {}; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  // NOLINTEND(readability-identifier-naming)

  const ShardMap& GetShard(size_t index) const { return *(*shards_)[index]; }

  const Record* FindRecord(const Id& id) const {
    if (size_ == 0) return nullptr;
    const ShardMap& shard = GetShard(GetShardIndex(id));
    const auto entry = shard.find(id);
    return entry == shard.end() ? nullptr : &entry->second;
  }

  void PutRecord(const Record& record) {
    size_ += GetMutableShard(record.id).insert_or_assign(record.id, record).second;
  }
  void EraseRecord(const Id& id) { size_ -= GetMutableShard(id).erase(id); }

 private:
  // A ShardMap uses the low bits of the same hash.
  static size_t GetShardIndex(const Id& id) {
    return absl::Hash<Id>()(id) / (SIZE_MAX / kShardCount + 1);
  }
  ShardMap& GetMutableShard(const Id& id) {
    return shards_.GetMutable()[GetShardIndex(id)].GetMutable();
  }

  CopyOnWrite<std::array<CopyOnWrite<ShardMap>, kShardCount>> shards_;
  size_t size_ = 0;
};

}  // namespace localemix
