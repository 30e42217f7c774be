#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "base/ids.h"
#include "base/random.h"
#include "base/time.h"

namespace localemix {

// A hash map with an ID as its key, whose values have a field `expires_at`. It stays within about
// twice its unexpired size. A rehash or an expiry pauses for only one of its shards.
template <typename Key, typename Value>
class ExpiringMap {
 public:
  // Both results are valid until the next FindOrAddValue. They may have expired.
  const Value* FindValue(Key key) const {
    const auto& values = shards_[GetShardIndex(key)].values;
    const auto entry = values.find(key);
    return entry != values.end() ? &entry->second : nullptr;
  }
  Value& FindOrAddValue(UnixTime now, Key key) {
    Shard& shard = shards_[GetShardIndex(key)];
    if (shard.values.size() >= shard.max_size) {
      absl::erase_if(shard.values,
                     [&](const auto& entry) { return entry.second.expires_at <= now; });
      shard.max_size = 2 * shard.values.size() + 1;
    }
    return shard.values[key];
  }

 private:
  static constexpr size_t kShardCount = 128;

  struct Shard {
    absl::flat_hash_map<Key, Value> values;
    size_t max_size = 0;  // At which it next erases its expired values.
  };

  static size_t GetShardIndex(Key key) { return HashInteger(ToInteger(key)) % kShardCount; }

  std::array<Shard, kShardCount> shards_;
};

}  // namespace localemix
