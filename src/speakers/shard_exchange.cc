#include "speakers/shard_exchange.h"

#include <bit>

#include "base/random.h"

namespace localemix {
namespace {

constexpr size_t kEntriesPerShard = 8192;
constexpr int64_t kShardRange = 256;
// Exceeds the wait of a microphone block of 1 s, with the gap that separates two logins' streams.
constexpr Slot kMinSilentSlots = 2500ms / kSlotDuration;
// An entry is rewritten only this often, so that it stays in the caches of all cores.
constexpr Slot kRenewalSlots = 500ms / kSlotDuration;

std::optional<ShardIndex> GetEntryShard(int64_t entry) {
  if (entry == 0) return std::nullopt;
  return (entry & (kShardRange - 1)) - 1;
}

}  // namespace

ShardAssignments::ShardAssignments(size_t shard_count)
    : entries_(shard_count == 1 ? 1 : std::bit_ceil(shard_count * kEntriesPerShard)) {}

size_t ShardAssignments::GetEntryIndex(PlayerId player_id) const {
  return HashInteger(ToInteger(player_id)) & (entries_.size() - 1);
}

ShardIndex ShardAssignments::AssignShard(TimePoint now, PlayerId player_id, Selector select_shard) {
  std::atomic<int64_t>& entry = entries_[GetEntryIndex(player_id)];
  const Slot slot = FloorToSlot(now);
  for (int64_t value = entry;;) {
    const std::optional<ShardIndex> previous = GetEntryShard(value);
    const Slot age = slot - (value >> std::countr_zero<uint64_t>(kShardRange));
    if (previous && age < kRenewalSlots) return *previous;
    const ShardIndex shard = previous && age < kMinSilentSlots ? *previous : select_shard(previous);
    if (entry.compare_exchange_strong(value, slot * kShardRange + shard + 1)) return shard;
  }
}

std::optional<ShardIndex> ShardAssignments::FindShard(PlayerId player_id) const {
  return GetEntryShard(entries_[GetEntryIndex(player_id)]);
}

ShardExchange::ShardExchange(size_t core_count)
    : input_pools_(core_count), readers_(core_count), assignments_(core_count) {
  LOCALEMIX_CHECK(core_count > 0 && core_count <= std::numeric_limits<ShardMask>::digits);
  for (size_t index = 0; index < core_count; ++index) shards_.emplace_back(index);
}

// Each sender posts once or twice in a slot.
size_t ShardExchange::GetMaxQueueSize() const {
  return std::popcount(active_cores_.load()) * (1500ms / kSlotDuration);
}

void ShardExchange::PostInput(ShardIndex shard, Recycled<ShardInput> input) {
  auto& inputs = shards_[shard].inputs;
  if (input->has_departure || inputs.GetSize() < GetMaxQueueSize()) inputs.Push(std::move(input));
}

void ShardExchange::PublishBatch(const SharedBatch& batch) {
  const size_t max_size = GetMaxQueueSize();
  ForEachShard(active_cores_, [&](ShardIndex core) {
    if (readers_[core].batches.GetSize() < max_size) readers_[core].batches.Push(batch);
  });
}

void ShardExchange::PublishAudience(ShardIndex source,
                                    const std::shared_ptr<const Audience>& audience) {
  const size_t max_size = GetMaxQueueSize() / kSlotsPerFrame;
  ForEachShard(active_cores_ & ~ToShardMask(source), [&](ShardIndex core) {
    if (readers_[core].audiences.GetSize() < max_size)
      readers_[core].audiences.Push({source, audience});
  });
}

}  // namespace localemix
