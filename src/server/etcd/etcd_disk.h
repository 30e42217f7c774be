#pragma once

// A member's data directory has one subdirectory for each etcd process that it has run. An earlier
// one is kept until a later one has caught up, so a rejoin never costs a copy of the data.

#include "server/etcd/etcd_log.h"

namespace localemix {

struct EtcdDisk {
  std::filesystem::path newest_directory;  // Has `log.position`. Need not exist if that is 0.
  LogSummary log;
};

std::filesystem::path GetEtcdDirectory(const std::filesystem::path& data_directory,
                                       uint64_t member_id);

// Reads every subdirectory, while etcd is stopped. Deletes all but the most up-to-date one, and the
// most up-to-date one that etcd is known to have run with.
Result<EtcdDisk> ScanEtcdDisk(const std::filesystem::path& data_directory);

// Deletes every subdirectory but that of `member_id`.
Result<> RemoveOtherEtcdDirectories(const std::filesystem::path& data_directory,
                                    uint64_t member_id);

}  // namespace localemix
