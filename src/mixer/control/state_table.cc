#include "mixer/control/state_table.h"

#include <algorithm>
#include <bit>

#include "base/random.h"
#include "mixer/stored_record.h"

namespace localemix {
namespace {

constexpr size_t kMaxPlayerRecordCount = 16;

size_t GetShardIndex(PlayerId player_id) {
  return HashInteger(ToInteger(player_id)) % StateTable::kShardCount;
}

// Covers every field that a merge can change, except the bound.
uint64_t DigestRecord(const StateRecord& record) {
  // Each mixer dates the expiry of a direct update itself.
  if (record.is_direct)
    return HashInteger(record.token_digest + record.state.version.time_since_epoch().count());
  const TeleportStamp teleport = record.state.teleport.value_or(TeleportStamp{});
  uint64_t digest =
      HashInteger(record.token_digest + 2 * uint64_t{teleport.id} + (teleport.is_direct ? 1 : 0));
  for (const UnixTime time : {teleport.is_numbered ? UnixTime{} : teleport.version,
                              record.state.role_version.value_or(UnixTime{}), record.expires_at})
    digest = HashInteger(digest + static_cast<uint64_t>(time.time_since_epoch().count()));
  return digest;
}

// Once a token has the position of a direct full update, its record tells whether the game knows
// it.
void RemoveClaimedTeleports(std::span<StateRecord> records) {
  for (StateRecord& direct : records) {
    if (!direct.is_direct || !direct.state.teleport) continue;
    const auto has_received = [&](const StateRecord& record) {
      const std::optional<TeleportStamp>& teleport = record.state.teleport;
      return !record.is_direct && teleport && teleport->version == direct.state.version;
    };
    if (std::ranges::any_of(records, has_received)) direct.state.teleport.reset();
  }
}

}  // namespace

void StateTable::LoadUpdates() {
  for (const Bytes& bytes : store_.TakeLoadedRecords()) {
    if (const std::optional<StateRecord> record = DecodeStoredRecord(bytes)) MergeInMemory(*record);
  }
}

const StateRecord* StateTable::MergeRecord(const StateRecord& record) {
  const StateRecord* update = MergeInMemory(record);
  if (update != nullptr)
    store_.StoreRecord(update->token_digest, update->expires_at, EncodeStoredRecord(*update));
  return update;
}

const StateRecord* StateTable::MergeInMemory(const StateRecord& record) {
  const PlayerId player_id = record.state.player_id;
  PlayerRecords& player = players_.FindOrAddValue(clock_.GetUnixTime(), player_id);
  player.expires_at = std::max(player.expires_at, record.expires_at);
  auto& records = player.records;
  auto stored = std::ranges::find(records, record.token_digest, &StateRecord::token_digest);
  if (stored == records.end()) {
    if (records.size() == kMaxPlayerRecordCount)
      records.erase(std::ranges::min_element(records, {}, &StateRecord::expires_at));
    stored = records.insert(records.end(), record);
  } else {
    const uint64_t previous_digest = DigestRecord(*stored);
    stored->MergeRecord(clock_.now, clock_.GetUnixTime(), record);
    if (DigestRecord(*stored) == previous_digest) return nullptr;
  }
  if (!stored->is_update) return nullptr;
  RemoveClaimedTeleports(records);
  Shard& shard = shards_[GetShardIndex(player_id)];
  if (shard.updated_players.insert(player_id).second &&
      std::has_single_bit(shard.updated_players.size()))
    RemoveExpiredPlayers(shard);
  shard.digest_expiry = {};
  return &*stored;
}

std::span<const StateRecord> StateTable::FindRecords(PlayerId player_id) const {
  const PlayerRecords* player = players_.FindValue(player_id);
  if (player == nullptr) return {};
  return player->records;
}

void StateTable::RemoveExpiredPlayers(Shard& shard) const {
  absl::erase_if(shard.updated_players, [&](PlayerId player_id) {
    return std::ranges::none_of(FindRecords(player_id), [&](const StateRecord& record) {
      return record.is_update && record.expires_at > clock_.GetUnixTime();
    });
  });
}

template <typename Function>
void StateTable::ForEachUpdate(const Shard& shard, const Function& function) const {
  const UnixTime now = clock_.GetUnixTime();
  for (const PlayerId player_id : shard.updated_players) {
    for (const StateRecord& record : FindRecords(player_id)) {
      if (record.is_update && record.expires_at > now) function(record);
    }
  }
}

uint64_t StateTable::GetDigest(Shard& shard) const {
  if (shard.updated_players.empty()) return 0;
  if (clock_.GetUnixTime() < shard.digest_expiry) return shard.digest;
  shard.digest = 0;
  shard.digest_expiry = UnixTime::max();
  ForEachUpdate(shard, [&](const StateRecord& record) {
    shard.digest += DigestRecord(record);
    shard.digest_expiry = std::min(shard.digest_expiry, record.expires_at);
  });
  return shard.digest;
}

std::vector<StateTable::ShardDigest> StateTable::ListDigests() {
  std::vector<ShardDigest> digests;
  for (uint32_t index = 0; index < kShardCount; ++index) {
    if (const uint64_t digest = GetDigest(shards_[index]); digest != 0)
      digests.push_back({index, digest});
  }
  return digests;
}

std::vector<StateRecord> StateTable::ListDifferingUpdates(std::span<const ShardDigest> digests) {
  std::array<uint64_t, kShardCount> other_digests{};
  for (const auto& [index, digest] : digests) other_digests[index % kShardCount] = digest;
  std::vector<StateRecord> updates;
  for (size_t index = 0; index < kShardCount; ++index) {
    if (GetDigest(shards_[index]) != other_digests[index])
      ForEachUpdate(shards_[index], [&](const StateRecord& record) { updates.push_back(record); });
  }
  return updates;
}

}  // namespace localemix
