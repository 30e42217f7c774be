#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "base/expiring_map.h"
#include "mixer/mixer_config.h"
#include "mixer/state_record.h"

namespace localemix {

// Each token's newest StateRecord, until its ticket expires. The updates are also in `store`.
class StateTable {
 public:
  static constexpr size_t kShardCount = 1024;

  // Summarizes the unexpired updates of one shard.
  struct ShardDigest {
    uint32_t index = 0;
    uint64_t digest = 0;
    LOCALEMIX_FIELDS(index, digest)
  };

  StateTable(const MixerClock& clock, RecordStore& store) : clock_(clock), store_(store) {}

  // Adds the updates of earlier runs. Call it once.
  void LoadUpdates();
  // Returns the resulting record if it is an update, and more than its bound has changed.
  const StateRecord* MergeRecord(const StateRecord& record);
  std::span<const StateRecord> FindRecords(PlayerId player_id) const;

  // Omits the shards without an update.
  std::vector<ShardDigest> ListDigests();
  // The updates of the shards that differ from another table's `digests`.
  std::vector<StateRecord> ListDifferingUpdates(std::span<const ShardDigest> digests);

 private:
  struct PlayerRecords {
    absl::InlinedVector<StateRecord, 1> records;  // One for each token.
    UnixTime expires_at{};                        // The latest of `records`.
  };
  struct Shard {
    absl::btree_set<PlayerId> updated_players;  // Those who may have an unexpired update.
    uint64_t digest = 0;
    UnixTime digest_expiry{};  // `digest` is valid until then.
  };

  const StateRecord* MergeInMemory(const StateRecord& record);
  void RemoveExpiredPlayers(Shard& shard) const;
  uint64_t GetDigest(Shard& shard) const;
  template <typename Function>
  void ForEachUpdate(const Shard& shard, const Function& function) const;

  const MixerClock& clock_;
  RecordStore& store_;
  ExpiringMap<PlayerId, PlayerRecords> players_;
  std::vector<Shard> shards_{kShardCount};
};

}  // namespace localemix
