#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

#include "base/bytes.h"
#include "base/result.h"

namespace localemix {

// The last entry of a Raft log. A greater position is the more up-to-date log.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;
  LOCALEMIX_FIELDS(term, index)
  auto operator<=>(const LogPosition&) const = default;
};

// Reads the position from the write-ahead log under etcd's data directory, because etcd answers no
// request before it has joined a quorum. Like etcd, it ignores a torn record at the end. A member
// without a log is at position zero.
Result<LogPosition> ReadLogPosition(const std::filesystem::path& etcd_directory);

}  // namespace localemix
