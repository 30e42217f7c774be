#include "server/etcd/etcd_records.h"

#include <fmt/core.h>

#include "base/text.h"
#include "map/map_delta.h"
#include "server/etcd/etcd_transaction.h"

namespace localemix {
namespace {

constexpr char kEpochKey[] = "/localemix/epoch";
constexpr char kHeadDigestKey[] = "/localemix/head_digest";
constexpr char kHeartbeatKey[] = "/localemix/heartbeat";

struct StoredRecord {
  uint64_t size = 0;
  Digest digest = 0;
  ByteView bytes;  // Empty if the record is in chunks.
  LOCALEMIX_FIELDS(size, digest, bytes)
};

tl::unexpected<std::string> MakeCorruptionError(const std::string& cause) {
  return MakeError(kCorruptStoreText + cause);
}

std::string FormatRecordKey(uint64_t epoch) {
  return fmt::format("/localemix/record/{:020}", epoch);
}

// Each member evaluates the conditions on its own database. The records' keys repeat the epoch, so
// that one damaged value cannot make a member confirm what the others refuse.
void RequireEpoch(Epoch epoch, EtcdTransaction& transaction) {
  using enum EtcdCondition::Kind;
  std::vector<EtcdCondition>& conditions = transaction.conditions;
  conditions.push_back({.kind = kAbsent,
                        .key = FormatRecordKey(ToInteger(epoch) + 1),
                        .end = FormatRecordKey(UINT64_MAX)});
  if (epoch == kNoEpoch) return conditions.push_back({kAbsent, kEpochKey});
  conditions.push_back({kEqual, kEpochKey, std::to_string(ToInteger(epoch))});
  conditions.push_back({kPresent, FormatRecordKey(ToInteger(epoch))});
}

// The repetition lets a read detect a damaged value, which no write may expect.
std::string FormatHeadDigest(Digest digest) { return fmt::format("{0} {0}", digest); }

void RequireHeadDigest(Digest digest, EtcdTransaction& transaction) {
  if (digest == 0) return;
  transaction.conditions.push_back(
      {EtcdCondition::Kind::kEqual, kHeadDigestKey, FormatHeadDigest(digest)});
}

tl::unexpected<std::string> MakeEpochError(Epoch epoch) {
  return MakeCorruptionError(fmt::format("{} is {}, which is not the epoch of the last record",
                                         kEpochKey, ToInteger(epoch)));
}

// Also fails if a record has been appended since `epoch` was read.
Result<> VerifyEpoch(EtcdClient& client, Epoch epoch) {
  EtcdTransaction check;
  RequireEpoch(epoch, check);
  const Result<EtcdResponse> response = RunTransaction(client, check);
  if (!response) return MakeError(response.error());
  return response->has_succeeded ? Result<>() : MakeEpochError(epoch);
}

// Writes the chunks of `record`, if it needs any. Returns the transaction that makes it visible.
Result<EtcdTransaction> PrepareRecord(EtcdClient& client, ChunkSetId id, ByteView record) {
  EtcdTransaction transaction;
  StoredRecord stored{record.size(), id.digest};
  if (record.size() <= kEtcdChunkSize) {
    stored.bytes = record;
  } else {
    const Result<EtcdCondition> has_chunks = WriteChunks(client, id, record);
    if (!has_chunks) return MakeError(has_chunks.error());
    transaction.conditions = {*has_chunks};
  }
  const Bytes value = Serialize(stored);
  transaction.puts = {{FormatRecordKey(id.epoch), std::string(value.begin(), value.end())}};
  return transaction;
}

// `chunks` are those that an earlier read has downloaded. The chunks read so far go to `cache`.
Result<Bytes> LoadRecord(EtcdClient& client, const EtcdEntry& entry, EtcdChunkCache& chunks,
                         EtcdChunkCache& cache) {
  const auto epoch = ParseInteger<uint64_t>(entry.key.substr(entry.key.rfind('/') + 1));
  StoredRecord stored;
  if (!epoch || !Deserialize(ToByteView(entry.value), stored)) {
    return MakeCorruptionError(
        fmt::format("etcd key {} is not a map record", QuoteText(entry.key)));
  }
  Bytes record(stored.bytes.begin(), stored.bytes.end());
  const ChunkSetId id{*epoch, stored.digest};
  const std::string prefix = GetChunkRange(id).key;
  if (record.size() < stored.size) {
    Bytes& downloaded = cache[prefix] = std::move(chunks[prefix]);
    if (const Result<> result = ReadChunks(client, id, stored.size, downloaded); !result) {
      return MakeError(result.error());
    }
    record = downloaded;
  }
  if (HashBytes(record) != stored.digest) {
    cache.erase(prefix);
    return MakeCorruptionError(fmt::format("etcd key {} does not match its digest", entry.key));
  }
  return record;
}

// Adds the deletion of everything that a snapshot at `epoch` supersedes.
void DeleteEarlierRecords(uint64_t epoch, EtcdTransaction& transaction) {
  transaction.deletions.push_back({FormatRecordKey(0), FormatRecordKey(epoch)});
  transaction.deletions.push_back(GetEarlierChunkRange(epoch));
}

// Deletes the chunks of `id` if no record refers to them, and the earlier records if they hold a
// snapshot. Returns the revision after a deletion, or 0.
Result<uint64_t> DeleteUnusedChunks(EtcdClient& client, ChunkSetId id, bool is_oldest) {
  const std::string key = FormatRecordKey(id.epoch);
  const Result<EtcdResponse> read = RunTransaction(client, {.reads = {{key}}});
  if (!read) return MakeError(read.error());
  const EtcdEntry entry = read->entries.empty() ? EtcdEntry{} : read->entries[0];
  EtcdTransaction deletion{.conditions = {RequireRevision(key, entry.revision)}};
  StoredRecord stored;
  if (!read->entries.empty() && !Deserialize(ToByteView(entry.value), stored)) return 0;
  if (read->entries.empty() || stored.digest != id.digest) {
    deletion.deletions = {GetChunkRange(id)};
  } else if (!is_oldest) {
    Bytes first_chunk;
    if (const Result<> result = ReadChunks(client, id, 1, first_chunk); !result) {
      return MakeError(result.error());
    }
    if (PeekSnapshotEpoch(first_chunk)) DeleteEarlierRecords(id.epoch, deletion);
  }
  if (deletion.deletions.empty()) return 0;
  return RunTransaction(client, deletion).map(std::mem_fn(&EtcdResponse::revision));
}

// Frees the chunks of failed writes, except `retained_id`, and of superseded snapshots.
Result<> CollectGarbage(EtcdClient& client, ChunkSetId retained_id) {
  const Result<std::vector<ChunkSetId>> ids = ListChunkSets(client);
  if (!ids) return MakeError(ids.error());
  uint64_t revision = 0;
  for (const ChunkSetId id : *ids) {
    if (id == retained_id) continue;
    const Result<uint64_t> result = DeleteUnusedChunks(client, id, id == ids->front());
    if (!result) return MakeError(result.error());
    revision = std::max(revision, *result);
  }
  // It fails if that revision is compacted already. Otherwise the next compaction makes up for it.
  if (revision != 0) std::ignore = CompactRevisions(client, revision);
  return {};
}

}  // namespace

Result<StoreContents> ReadEtcdRecords(EtcdClient& client, Epoch after, EtcdChunkCache* cache) {
  const EtcdKeyRange base_record{.key = FormatRecordKey(ToInteger(after)), .omits_values = true};
  const EtcdKeyRange records{FormatRecordKey(ToInteger(after) + 1), FormatRecordKey(UINT64_MAX)};
  const Result<EtcdResponse> response = RunTransaction(client, {.reads = {{kEpochKey},
                                                                          {kHeadDigestKey},
                                                                          {kHeartbeatKey},
                                                                          {kForcedRecoveryKey},
                                                                          base_record,
                                                                          records}});
  if (!response) return MakeError(response.error());

  EtcdChunkCache local_cache;
  if (cache == nullptr) cache = &local_cache;
  EtcdChunkCache chunks = std::exchange(*cache, {});
  StoreContents contents;
  bool has_base_record = false;
  for (const EtcdEntry& entry : response->entries) {
    if (entry.version == 0)
      return MakeCorruptionError("etcd key " + QuoteText(entry.key) + " has version 0");
    if (entry.key == kEpochKey) {
      const std::optional<uint64_t> epoch = ParseInteger<uint64_t>(entry.value);
      if (!epoch)
        return MakeCorruptionError(fmt::format("{} is {}", kEpochKey, QuoteText(entry.value)));
      contents.epoch = Epoch{*epoch};
    } else if (entry.key == kHeadDigestKey) {
      const auto digest = ParseInteger<Digest>(entry.value.substr(0, entry.value.find(' ')));
      if (!digest || FormatHeadDigest(*digest) != entry.value) {
        return MakeCorruptionError(fmt::format("{} is {}", kHeadDigestKey, QuoteText(entry.value)));
      }
      contents.head_digest = *digest;
    } else if (entry.key == kHeartbeatKey) {
      contents.heartbeat_count = entry.revision;
    } else if (entry.key == kForcedRecoveryKey) {
      contents.is_unverified = true;
    } else if (entry.key == base_record.key) {
      has_base_record = true;
    } else {
      Result<Bytes> record = LoadRecord(client, entry, chunks, *cache);
      if (!record) return MakeError(record.error());
      contents.records.push_back(std::move(*record));
    }
  }
  cache->clear();
  if (contents.records.empty() && !has_base_record) {
    if (contents.epoch == kNoEpoch && after == kNoEpoch) return contents;
    return VerifyEpoch(client, contents.epoch).map([&] { return contents; });
  }
  if (response->entries.back().key == FormatRecordKey(ToInteger(contents.epoch))) return contents;
  return MakeEpochError(contents.epoch);
}

Result<bool> AppendEtcdRecord(EtcdClient& client, Epoch expected_epoch, Epoch epoch,
                              ByteView record, uint64_t expected_digest) {
  const Digest digest = HashBytes(record);
  Result<EtcdTransaction> append = PrepareRecord(client, {ToInteger(epoch), digest}, record);
  if (!append) return MakeError(append.error());
  RequireEpoch(expected_epoch, *append);
  RequireHeadDigest(expected_digest, *append);
  append->puts.push_back({kHeadDigestKey, FormatHeadDigest(digest)});
  append->puts.push_back({kEpochKey, std::to_string(ToInteger(epoch))});
  const bool is_snapshot = PeekSnapshotEpoch(record).has_value();
  if (is_snapshot) {
    DeleteEarlierRecords(ToInteger(epoch), *append);
    append->deletions.push_back({kForcedRecoveryKey});
  } else {
    append->conditions.push_back({EtcdCondition::Kind::kAbsent, kForcedRecoveryKey});
  }
  const Result<EtcdResponse> response = RunTransaction(client, *append);
  if (!response) return MakeError(response.error());
  // The record is committed whether or not this succeeds.
  if (is_snapshot && response->has_succeeded) {
    std::ignore = CompactRevisions(client, response->revision);
  }
  return response->has_succeeded;
}

Result<bool> WriteEtcdHeartbeat(EtcdClient& client, Epoch expected_epoch,
                                uint64_t expected_digest) {
  EtcdTransaction heartbeat{.conditions = {{EtcdCondition::Kind::kAbsent, kForcedRecoveryKey}},
                            .puts = {{kHeartbeatKey}}};
  RequireEpoch(expected_epoch, heartbeat);
  RequireHeadDigest(expected_digest, heartbeat);
  return RunTransaction(client, heartbeat).map(std::mem_fn(&EtcdResponse::has_succeeded));
}

Result<bool> CompactEtcdRecords(EtcdClient& client, Epoch epoch, ByteView snapshot,
                                uint64_t expected_digest) {
  const ChunkSetId id{ToInteger(epoch), HashBytes(snapshot)};
  Result<EtcdTransaction> compaction =
      CollectGarbage(client, id).and_then([&] { return PrepareRecord(client, id, snapshot); });
  if (!compaction) return MakeError(compaction.error());
  const std::string key = FormatRecordKey(id.epoch);
  const Result<EtcdResponse> read = RunTransaction(client, {.reads = {{key}}});
  if (!read) return MakeError(read.error());
  if (read->entries.empty()) return false;
  compaction->conditions.push_back(RequireRevision(key, read->entries[0].revision));
  StoredRecord stored;
  if (!Deserialize(ToByteView(read->entries[0].value), stored) ||
      (stored.digest != expected_digest && stored.digest != id.digest)) {
    RequireHeadDigest(expected_digest, *compaction);
  }
  DeleteEarlierRecords(id.epoch, *compaction);
  const Result<EtcdResponse> response = RunTransaction(client, *compaction);
  if (!response) return MakeError(response.error());
  if (!response->has_succeeded) return false;
  return CompactRevisions(client, response->revision).map([] { return true; });
}

}  // namespace localemix
