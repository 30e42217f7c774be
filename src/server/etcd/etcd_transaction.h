#pragma once

#include <string>
#include <vector>

#include "server/etcd/etcd_client.h"

namespace localemix {

struct EtcdEntry {
  std::string key;
  std::string value;
  uint64_t revision = 0;  // Of the last modification. Unused in a put.
  uint64_t version = 0;   // Counts the puts, and decides kAbsent and kPresent. Unused in a put.
};

struct EtcdKeyRange {
  std::string key;
  std::string end;            // Exclusive. If it is empty, the range is `key` alone.
  bool omits_values = false;  // For a read.
};

struct EtcdCondition {
  enum class Kind : uint8_t { kAbsent, kPresent, kEqual, kRevision };

  Kind kind{};
  std::string key;
  std::string value;  // For kEqual and kRevision.
  std::string end;    // If set, the condition applies to every key from `key` up to this one.
};

// `revision` is that of the key's last modification, or 0 if it must be absent.
inline EtcdCondition RequireRevision(const std::string& key, uint64_t revision) {
  return {EtcdCondition::Kind::kRevision, key, std::to_string(revision)};
}

struct EtcdTransaction {
  std::vector<EtcdCondition> conditions;
  std::vector<EtcdKeyRange> reads;
  std::vector<EtcdEntry> puts;
  std::vector<EtcdKeyRange> deletions;
};

struct EtcdResponse {
  bool has_succeeded = false;  // False if a condition did not hold, so that nothing ran.
  uint64_t revision = 0;
  std::vector<EtcdEntry> entries;  // Of each read in turn, ordered by key.
};

// Atomic and linearizable. Even a read is an entry of Raft's log.
Result<EtcdResponse> RunTransaction(EtcdClient& client, const EtcdTransaction& transaction);
// Discards the superseded versions of all keys up to `revision`.
Result<> CompactRevisions(EtcdClient& client, uint64_t revision);

}  // namespace localemix
