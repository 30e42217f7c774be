#pragma once

#include <atomic>
#include <deque>

#include "base/recycling_pool.h"
#include "speakers/speaker_shard.h"

namespace localemix {

// Calls `function(index)` for each bit of `mask`, ascending.
template <typename Function>
void ForEachShard(ShardMask mask, const Function& function) {
  for (; mask != 0; mask &= mask - 1) function(static_cast<ShardIndex>(std::countr_zero(mask)));
}

// Maps each player to the one shard that buffers its frames. A player keeps that shard until it has
// been silent for longer than any frame waits. Players with equal hashes share an entry.
// Thread-safe and lock-free.
class ShardAssignments {
 public:
  using Selector = absl::FunctionRef<ShardIndex(std::optional<ShardIndex> previous)>;

  explicit ShardAssignments(size_t shard_count);

  // Call for each frame. After a silence, `select_shard` decides.
  ShardIndex AssignShard(TimePoint now, PlayerId player_id, Selector select_shard);
  std::optional<ShardIndex> FindShard(PlayerId player_id) const;
  void PrefetchEntry(PlayerId player_id) const {
    PrefetchObject(entries_[GetEntryIndex(player_id)]);
  }

 private:
  size_t GetEntryIndex(PlayerId player_id) const;

  // The slot of a recent frame, above 8 bits with the shard's index plus 1. 0 if it is unused.
  std::vector<std::atomic<int64_t>> entries_;
};

// The shards of one mixer, and the queues between them and its cores. No thread ever blocks here.
class ShardExchange {
 public:
  // A shard, with what its runners share.
  struct SharedShard {
    explicit SharedShard(ShardIndex index) : shard(index) {}

    alignas(64) Mailbox<Recycled<ShardInput>> inputs;
    // A runner stores these three after it has published the batches that they cover.
    alignas(64) std::atomic<Slot> published_slot = kDistantPastSlot;
    std::atomic<Slot> next_due_slot = kDistantFutureSlot;
    std::atomic<TimePoint> read_time = kDistantPast;  // Every earlier input is applied.
    alignas(64) std::atomic_flag is_locked;           // It guards the following fields.
    Slot passed_slot = kDistantPastSlot;              // The last one that a runner has mixed.
    SpeakerShard shard;
  };
  // What one core has yet to read.
  struct alignas(64) Reader {
    Mailbox<SharedBatch> batches;
    Mailbox<std::pair<ShardIndex, std::shared_ptr<const Audience>>> audiences;
  };

  // Only core 0 is active at first. It must stay active.
  explicit ShardExchange(size_t core_count);

  size_t GetCoreCount() const { return readers_.size(); }
  // The cores that read batches. Each must poll in every slot if there are several.
  std::atomic<ShardMask>& GetActiveCores() { return active_cores_; }
  const std::atomic<ShardMask>& GetActiveCores() const { return active_cores_; }
  // The shards that have ever had a speaker.
  std::atomic<ShardMask>& GetUsedShards() { return used_shards_; }
  ShardAssignments& GetAssignments() { return assignments_; }
  SharedShard& GetShard(ShardIndex index) { return shards_[index]; }
  Reader& GetReader(ShardIndex core) { return readers_[core]; }
  Recycled<ShardInput> TakeInput(ShardIndex core) { return input_pools_[core].TakeObject(); }

  // These three skip a receiver that has been stalled for about a second, to bound its memory.
  void PostInput(ShardIndex shard, Recycled<ShardInput> input);
  void PublishBatch(const SharedBatch& batch);
  void PublishAudience(ShardIndex source, const std::shared_ptr<const Audience>& audience);

 private:
  struct alignas(64) InputPool : RecyclingPool<ShardInput> {};

  size_t GetMaxQueueSize() const;

  std::vector<InputPool> input_pools_;  // By core. They outlive the inputs in `shards_`.
  std::deque<SharedShard> shards_;
  std::vector<Reader> readers_;  // Their batches return to `shards_`.
  ShardAssignments assignments_;
  std::atomic<ShardMask> active_cores_ = ToShardMask(0);
  std::atomic<ShardMask> used_shards_ = 0;
};

}  // namespace localemix
