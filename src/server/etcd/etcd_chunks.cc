#include "server/etcd/etcd_chunks.h"

#include <fmt/core.h>

#include <charconv>

namespace localemix {
namespace {

constexpr std::string_view kChunkPrefix = "/localemix/chunk/";

std::string FormatEpochPrefix(uint64_t epoch) {
  return fmt::format("{}{:020}", kChunkPrefix, epoch);
}

std::string FormatChunkKey(ChunkSetId id, size_t offset) {
  return GetChunkRange(id).key + std::to_string(offset);
}

std::optional<ChunkSetId> ParseChunkKey(std::string_view key) {
  ChunkSetId id;
  const char* const end = key.data() + key.size();
  const char* const separator =
      std::from_chars(key.data() + kChunkPrefix.size(), end, id.epoch).ptr;
  if (separator != end) std::from_chars(separator + 1, end, id.digest, 16);
  return key.starts_with(GetChunkRange(id).key) ? std::optional(id) : std::nullopt;
}

// Returns the revision of each key in `range`.
Result<std::map<std::string, uint64_t>> ListKeys(EtcdClient& client, EtcdKeyRange range) {
  range.omits_values = true;
  return RunTransaction(client, {.reads = {range}}).map([](const EtcdResponse& response) {
    std::map<std::string, uint64_t> revisions;
    for (const EtcdEntry& entry : response.entries) revisions[entry.key] = entry.revision;
    return revisions;
  });
}

}  // namespace

EtcdKeyRange GetChunkRange(ChunkSetId id) {
  const std::string prefix = FormatEpochPrefix(id.epoch) + "/" + FormatDigest(id.digest);
  return {prefix + "/", prefix + "0"};  // '0' follows '/' in ASCII.
}

EtcdKeyRange GetEarlierChunkRange(uint64_t epoch) {
  return {FormatEpochPrefix(0), FormatEpochPrefix(epoch)};
}

Result<EtcdCondition> WriteChunks(EtcdClient& client, ChunkSetId id, ByteView record) {
  // Only a listing without gaps ends the loop, since a compaction may delete the chunks meanwhile.
  while (true) {
    const auto revisions = ListKeys(client, GetChunkRange(id));
    if (!revisions) return MakeError(revisions.error());
    bool is_complete = true;
    for (size_t offset = 0; offset < record.size(); offset += kEtcdChunkSize) {
      const std::string key = FormatChunkKey(id, offset);
      if (revisions->contains(key)) continue;
      is_complete = false;
      const ByteView chunk =
          record.subspan(offset, std::min(kEtcdChunkSize, record.size() - offset));
      const Result<EtcdResponse> response =
          RunTransaction(client, {.puts = {{key, std::string(chunk.begin(), chunk.end())}}});
      if (!response) return MakeError(response.error());
    }
    if (!is_complete) continue;
    const std::string first_key = FormatChunkKey(id, 0);
    return RequireRevision(first_key, revisions->at(first_key));
  }
}

Result<> ReadChunks(EtcdClient& client, ChunkSetId id, size_t size, Bytes& record) {
  while (record.size() < size) {
    const std::string key = FormatChunkKey(id, record.size());
    const Result<EtcdResponse> response = RunTransaction(client, {.reads = {{key}}});
    if (!response) return MakeError(response.error());
    // After a concurrent compaction, the caller's next read finds the new snapshot.
    if (response->entries.empty() || response->entries[0].value.empty()) {
      return MakeError(fmt::format("etcd key {} is missing", key));
    }
    const std::string& chunk = response->entries[0].value;
    record.insert(record.end(), chunk.begin(), chunk.end());
  }
  return {};
}

Result<std::vector<ChunkSetId>> ListChunkSets(EtcdClient& client) {
  const auto revisions = ListKeys(client, GetEarlierChunkRange(UINT64_MAX));
  if (!revisions) return MakeError(revisions.error());
  std::vector<ChunkSetId> ids;
  for (const auto& [key, revision] : *revisions) {
    const std::optional<ChunkSetId> id = ParseChunkKey(key);
    if (id && (ids.empty() || ids.back() != *id)) ids.push_back(*id);
  }
  return ids;
}

}  // namespace localemix
