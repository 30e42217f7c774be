#pragma once

// A member's data directory has one subdirectory for each etcd process that it has run. An earlier
// one is kept until a later one has been verified, so a rejoin never costs a copy of the data.

#include <map>
#include <optional>

#include "server/etcd/etcd_history.h"
#include "server/etcd/etcd_log.h"

namespace localemix {

// What is wrong with each corrupt subdirectory.
using CorruptDirectories = std::map<std::filesystem::path, std::string>;

// The position of a log that cannot be read.
inline constexpr LogPosition kUnknownPosition{UINT64_MAX, UINT64_MAX};

struct EtcdDisk {
  // The newest that is not known to be corrupt. Need not exist if `log.position` is 0.
  std::filesystem::path newest_directory;
  LogSummary log;
  EtcdHistory history{.is_complete = true};  // Ends with the cluster of `log.position`.
  CorruptDirectories corrupt_directories;
  std::optional<LogPosition> corrupt_position;  // The greatest among `corrupt_directories`.
  // True if its data is only in images that no leader has written to, and in learners' directories.
  bool has_never_voted = false;
  uint64_t next_sequence_number = 1;
};

std::filesystem::path GetEtcdDirectory(const std::filesystem::path& data_directory,
                                       uint64_t member_id);

// Reads every subdirectory, while etcd is stopped, and deletes the intermediate ones that a series
// of failed starts has left. The result adds unreadable logs to `corrupt_directories`.
Result<EtcdDisk> ScanEtcdDisk(const std::filesystem::path& data_directory,
                              CorruptDirectories corrupt_directories = {});

// Records whether the member of `etcd_directory` still awaits its promotion.
Result<> SetLearnerMarker(const std::filesystem::path& etcd_directory, bool is_learner);

// Deletes every subdirectory but that of `member_id`.
Result<> RemoveOtherEtcdDirectories(const std::filesystem::path& data_directory,
                                    uint64_t member_id);

// Fails unless `directory` is writable, and has space for a log segment and `data_size` bytes.
Result<> CheckDiskSpace(const std::filesystem::path& directory, uint64_t data_size);

// Changes while etcd receives a database or log entries.
std::filesystem::file_time_type GetLastWriteTime(const std::filesystem::path& etcd_directory);

}  // namespace localemix
