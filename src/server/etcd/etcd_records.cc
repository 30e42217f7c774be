#include "server/etcd/etcd_records.h"

#include <fmt/core.h>

#include "base/text.h"
#include "map/map_delta.h"
#include "server/etcd/etcd_transaction.h"

namespace localemix {
namespace {

constexpr char kEpochKey[] = "/localemix/epoch";
constexpr char kHeartbeatKey[] = "/localemix/heartbeat";

struct StoredRecord {
  uint64_t size = 0;
  Digest digest = 0;
  ByteView bytes;  // Empty if the record is in chunks.
  LOCALEMIX_FIELDS(size, digest, bytes)
};

std::string FormatRecordKey(uint64_t epoch) {
  return fmt::format("/localemix/record/{:020}", epoch);
}

std::string FormatChunkPrefix(uint64_t epoch) {
  return fmt::format("/localemix/chunk/{:020}", epoch);
}

// The digest keeps apart the chunks of controllers that race for one epoch.
std::string FormatChunkKey(uint64_t epoch, Digest digest, size_t offset) {
  return fmt::format("{}/{}/{}", FormatChunkPrefix(epoch), FormatDigest(digest), offset);
}

EtcdCondition RequireEpoch(Epoch epoch) {
  if (epoch == kNoEpoch) return {EtcdCondition::Kind::kAbsent, kEpochKey};
  return {EtcdCondition::Kind::kEqual, kEpochKey, std::to_string(ToInteger(epoch))};
}

// Writes the chunks of `record`, if it needs any, and returns the entry that makes it visible.
Result<EtcdEntry> PrepareRecord(EtcdClient& client, Epoch epoch, ByteView record) {
  StoredRecord stored{record.size(), HashBytes(record)};
  if (record.size() <= kEtcdChunkSize) stored.bytes = record;
  for (size_t offset = stored.bytes.size(); offset < record.size(); offset += kEtcdChunkSize) {
    const ByteView chunk = record.subspan(offset, std::min(kEtcdChunkSize, record.size() - offset));
    const EtcdEntry entry{FormatChunkKey(ToInteger(epoch), stored.digest, offset),
                          std::string(chunk.begin(), chunk.end())};
    const Result<EtcdResponse> response = RunTransaction(client, {.puts = {entry}});
    if (!response) return MakeError(response.error());
  }
  const Bytes value = Serialize(stored);
  return EtcdEntry{FormatRecordKey(ToInteger(epoch)), std::string(value.begin(), value.end())};
}

Result<Bytes> LoadRecord(EtcdClient& client, const EtcdEntry& entry) {
  const auto epoch = ParseInteger<uint64_t>(entry.key.substr(entry.key.rfind('/') + 1));
  StoredRecord stored;
  if (!epoch || !Deserialize(ToByteView(entry.value), stored)) {
    return MakeError(fmt::format("etcd key {} is not a map record", QuoteText(entry.key)));
  }
  Bytes record(stored.bytes.begin(), stored.bytes.end());
  while (record.size() < stored.size) {
    const std::string key = FormatChunkKey(*epoch, stored.digest, record.size());
    const Result<EtcdResponse> response = RunTransaction(client, {.reads = {{key}}});
    if (!response) return MakeError(response.error());
    // After a concurrent compaction, the caller's next read finds the new snapshot.
    if (response->entries.empty() || response->entries[0].value.empty()) {
      return MakeError(fmt::format("etcd key {} is missing", key));
    }
    const std::string& chunk = response->entries[0].value;
    record.insert(record.end(), chunk.begin(), chunk.end());
  }
  if (HashBytes(record) != stored.digest) {
    return MakeError(fmt::format("etcd key {} does not match its digest", entry.key));
  }
  return record;
}

Result<bool> RunWrite(EtcdClient& client, const EtcdTransaction& transaction) {
  return RunTransaction(client, transaction).map([](const EtcdResponse& response) {
    return response.has_succeeded;
  });
}

}  // namespace

Result<StoreContents> ReadEtcdRecords(EtcdClient& client, Epoch after) {
  const EtcdKeyRange records{FormatRecordKey(ToInteger(after) + 1), FormatRecordKey(UINT64_MAX)};
  const Result<EtcdResponse> response =
      RunTransaction(client, {.reads = {{kEpochKey}, {kHeartbeatKey}, records}});
  if (!response) return MakeError(response.error());

  StoreContents contents;
  for (const EtcdEntry& entry : response->entries) {
    if (entry.key == kEpochKey) {
      const std::optional<uint64_t> epoch = ParseInteger<uint64_t>(entry.value);
      if (!epoch) return MakeError(fmt::format("{} is {}", kEpochKey, QuoteText(entry.value)));
      contents.epoch = Epoch{*epoch};
    } else if (entry.key == kHeartbeatKey) {
      contents.heartbeat_count = entry.revision;
    } else {
      Result<Bytes> record = LoadRecord(client, entry);
      if (!record) return MakeError(record.error());
      contents.records.push_back(std::move(*record));
    }
  }
  return contents;
}

Result<bool> AppendEtcdRecord(EtcdClient& client, Epoch expected_epoch, Epoch epoch,
                              ByteView record) {
  const Result<EtcdEntry> entry = PrepareRecord(client, epoch, record);
  if (!entry) return MakeError(entry.error());
  return RunWrite(client, {.condition = RequireEpoch(expected_epoch),
                           .puts = {{kEpochKey, std::to_string(ToInteger(epoch))}, *entry}});
}

Result<bool> WriteEtcdHeartbeat(EtcdClient& client, Epoch expected_epoch) {
  return RunWrite(client, {.condition = RequireEpoch(expected_epoch), .puts = {{kHeartbeatKey}}});
}

Result<bool> CompactEtcdRecords(EtcdClient& client, Epoch epoch, ByteView snapshot) {
  const Result<EtcdEntry> entry = PrepareRecord(client, epoch, snapshot);
  if (!entry) return MakeError(entry.error());
  // A later compaction deletes this epoch's record and chunks together, so the condition also
  // proves that the chunks are intact.
  const Result<EtcdResponse> response = RunTransaction(
      client, {.condition = EtcdCondition{EtcdCondition::Kind::kPresent, entry->key},
               .puts = {*entry},
               .deletions = {{FormatRecordKey(0), entry->key},
                             {FormatChunkPrefix(0), FormatChunkPrefix(ToInteger(epoch))}}});
  if (!response) return MakeError(response.error());
  if (!response->has_succeeded) return false;
  return CompactRevisions(client, response->revision).map([] { return true; });
}

}  // namespace localemix
