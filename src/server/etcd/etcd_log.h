#pragma once

// etcd's write-ahead log. A supervisor reads it directly, because etcd answers no request before it
// has joined a quorum.

#include <compare>
#include <cstdint>
#include <filesystem>

#include "base/bytes.h"
#include "base/result.h"

namespace localemix {

// Each recovery founds a cluster whose terms start just above the next multiple of this number.
inline constexpr uint64_t kTermsPerCluster = 1'000'000'000;

// The entries of a cluster's first term only replace the members. Its leaders have later terms.
constexpr bool IsFoundingTerm(uint64_t term) { return term % kTermsPerCluster == 1; }
constexpr uint64_t GetNextFoundingTerm(uint64_t term) {
  return (term / kTermsPerCluster + 1) * kTermsPerCluster + 1;
}

// An entry of a Raft log. A log that ends at a greater position is more up to date.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;
  LOCALEMIX_FIELDS(term, index)
  auto operator<=>(const LogPosition&) const = default;
};

struct LogSummary {
  LogPosition position;   // Of the last entry that a leader created.
  uint64_t max_term = 0;  // Founding terms included. 0 if the log is empty.
  LOCALEMIX_FIELDS(position, max_term)
  bool operator==(const LogSummary&) const = default;
};

struct LogEntry {
  LogPosition position;
  uint64_t type = 0;  // A raftpb.EntryType.
  std::string data;
  LOCALEMIX_FIELDS(position, type, data)
};

struct RaftLog {
  LogPosition snapshot;
  std::vector<LogEntry> entries;  // Consecutive, and after `snapshot`.
  LOCALEMIX_FIELDS(snapshot, entries)

  LogPosition GetLastPosition() const {
    return entries.empty() ? snapshot : entries.back().position;
  }
};

struct StoredLog {
  RaftLog log;
  LogSummary summary;
  uint64_t cluster_id = 0;
};

// Like etcd, ignores a torn write at the end of the last segment, and fails for any other invalid
// record. A directory without a log gives an empty one.
Result<StoredLog> ReadEtcdLog(const std::filesystem::path& etcd_directory);

// Durably writes the log of a member that has cast no vote, with every entry committed.
Result<> WriteEtcdLog(const std::filesystem::path& etcd_directory, const RaftLog& log,
                      uint64_t member_id, uint64_t cluster_id);

}  // namespace localemix
