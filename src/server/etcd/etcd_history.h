#pragma once

// Log positions are comparable only if one log continues the other. A start from empty or restored
// disks begins an unrelated log, so each etcd directory records the clusters that its data is from.

#include <filesystem>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace localemix {

struct EtcdHistory {
  std::vector<uint64_t> cluster_ids;  // Each cluster was founded from the data of the previous one.
  bool is_complete = false;           // False if unrecorded clusters may precede `cluster_ids`.
  LOCALEMIX_FIELDS(cluster_ids, is_complete)
  bool operator==(const EtcdHistory&) const = default;
};

// False if the data of `later` is known not to continue that of `earlier`.
bool CanPrecede(const EtcdHistory& earlier, const EtcdHistory& later);

struct DirectoryOrigin {
  uint64_t sequence_number = 0;  // Greater for a directory that the member created later.
  EtcdHistory history;           // Ends with the directory's own cluster.
  LOCALEMIX_FIELDS(sequence_number, history)
};

// `cluster_id` is that in the directory's log. Without a record that matches it, as in a directory
// of an earlier release, the history is incomplete.
DirectoryOrigin ReadDirectoryOrigin(const std::filesystem::path& etcd_directory,
                                    uint64_t cluster_id);
Result<> WriteDirectoryOrigin(const std::filesystem::path& etcd_directory,
                              const DirectoryOrigin& origin);

}  // namespace localemix
