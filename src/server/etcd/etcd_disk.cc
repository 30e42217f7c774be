#include "server/etcd/etcd_disk.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <unistd.h>

#include <regex>

#include "server/process/files.h"
#include "server/process/log.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;
using Paths = std::set<fs::path>;

// etcd preallocates 64 MB for a segment of its log.
constexpr uint64_t kMinFreeSpace = 72 << 20;
constexpr char kLearnerFile[] = "learner";

struct ScannedDirectory {
  fs::path path;
  LogSummary log;
  DirectoryOrigin origin;

  // False for an image that no leader has written to.
  bool IsUsed() const { return !IsFoundingTerm(log.max_term); }

  bool HasVoted() const {
    std::error_code error;
    return IsUsed() && !fs::exists(path / kLearnerFile, error) && !error;
  }

  EtcdHistory GetDataHistory() const {
    EtcdHistory history = origin.history;
    if (!IsUsed()) history.cluster_ids.pop_back();
    return history;
  }
};
using ScannedDirectories = std::vector<ScannedDirectory>;

// Ignores whatever else an operator keeps in `data_directory`.
Result<Paths> ListEtcdDirectories(const fs::path& data_directory) {
  return ListDirectory(data_directory).map([](Paths paths) {
    const std::regex pattern(R"(etcd(\.[0-9a-f]{16})?)");
    std::erase_if(paths, [&](const fs::path& path) {
      return !std::regex_match(path.filename().string(), pattern);
    });
    return paths;
  });
}

// Returns the directories that have a log, oldest first, and adds the unreadable ones to `disk`.
ScannedDirectories ReadDirectories(const Paths& paths, EtcdDisk& disk) {
  ScannedDirectories directories;
  for (const fs::path& path : paths) {
    const Result<StoredLog> stored = ReadEtcdLog(path);
    if (!stored) {
      disk.corrupt_directories[path] = stored.error();
      disk.corrupt_position = kUnknownPosition;
    } else if (stored->summary.max_term > 0) {
      directories.push_back({path, stored->summary, ReadDirectoryOrigin(path, stored->cluster_id)});
    }
  }
  absl::c_stable_sort(directories, [](const ScannedDirectory& left, const ScannedDirectory& right) {
    return std::tie(left.origin.sequence_number, left.log.position, left.log.max_term) <
           std::tie(right.origin.sequence_number, right.log.position, right.log.max_term);
  });
  return directories;
}

// Completes `disk` from `directories`, which is not empty, and returns those that must be kept.
Paths SelectDirectories(const ScannedDirectories& directories, EtcdDisk& disk) {
  const ScannedDirectory& latest = directories.back();
  disk.next_sequence_number = latest.origin.sequence_number + 1;
  disk.has_never_voted = true;
  Paths retained = {latest.path};
  fs::path last_verified;  // Its verification deleted all earlier ones.
  std::pair<LogPosition, fs::path> newest_used;
  for (const ScannedDirectory& directory : directories) {
    const auto& [path, log, origin] = directory;
    if (!CanPrecede(directory.GetDataHistory(), latest.origin.history)) {
      retained.insert(path);  // The member has since joined a cluster with unrelated data.
      continue;
    }
    disk.log.max_term = std::max(disk.log.max_term, log.max_term);
    if (directory.HasVoted()) disk.has_never_voted = false;
    if (disk.corrupt_directories.contains(path)) {
      // An unused image holds no entry that this member has acknowledged.
      const LogPosition position = directory.IsUsed() ? log.position : LogPosition{};
      disk.corrupt_position = std::max(disk.corrupt_position.value_or(position), position);
      continue;
    }
    if (log.position >= disk.log.position) {
      // An unused image of release 0.2.0 has no history, so it takes that of its source directory.
      if (log.position > disk.log.position || directory.GetDataHistory() != EtcdHistory{}) {
        disk.history = directory.GetDataHistory();
      }
      disk.newest_directory = path;
      disk.log.position = log.position;
    }
    if (!directory.IsUsed()) continue;
    newest_used = std::max(newest_used, {log.position, path});
    if (origin.sequence_number == directories[0].origin.sequence_number) last_verified = path;
  }
  retained.insert({disk.newest_directory, newest_used.second, last_verified});
  return retained;
}

// A failure only costs space. A member with a read-only disk must still answer in a recovery.
void RemoveDirectoriesExcept(const Paths& directories, const Paths& retained) {
  for (const fs::path& directory : directories) {
    if (retained.contains(directory)) continue;
    if (auto result = RemoveRecursively(directory); !result) {
      LogWarning("etcd_cleanup_failed", {{"error", result.error()}});
    }
  }
}

}  // namespace

fs::path GetEtcdDirectory(const fs::path& data_directory, uint64_t member_id) {
  return data_directory / fmt::format("etcd.{:016x}", member_id);
}

Result<EtcdDisk> ScanEtcdDisk(const fs::path& data_directory,
                              CorruptDirectories corrupt_directories) {
  const Result<Paths> paths = ListEtcdDirectories(data_directory);
  if (!paths) return MakeError(paths.error());
  std::erase_if(corrupt_directories,
                [&](const auto& entry) { return !paths->contains(entry.first); });
  EtcdDisk disk{.newest_directory = GetEtcdDirectory(data_directory, 0),
                .corrupt_directories = std::move(corrupt_directories)};
  const ScannedDirectories directories = ReadDirectories(*paths, disk);
  Paths retained = directories.empty() ? Paths() : SelectDirectories(directories, disk);
  for (const auto& [path, error] : disk.corrupt_directories) retained.insert(path);
  RemoveDirectoriesExcept(*paths, retained);
  return disk;
}

Result<> SetLearnerMarker(const fs::path& etcd_directory, bool is_learner) {
  const fs::path file = etcd_directory / kLearnerFile;
  return is_learner ? WriteFileAtomically(file, "") : RemoveRecursively(file);
}

Result<> RemoveOtherEtcdDirectories(const fs::path& data_directory, uint64_t member_id) {
  return ListEtcdDirectories(data_directory).map([&](const Paths& paths) {
    RemoveDirectoriesExcept(paths, {GetEtcdDirectory(data_directory, member_id)});
  });
}

Result<> CheckDiskSpace(const fs::path& directory, uint64_t data_size) {
  if (access(directory.c_str(), W_OK) != 0) {
    return MakeSystemError("cannot write to " + directory.string());
  }
  const uint64_t required_size = kMinFreeSpace + data_size;
  std::error_code error;  // The size is then the maximum, so that the write itself decides.
  if (fs::space(directory, error).available >= required_size) return {};
  return MakeError(fmt::format("{} has less than {} MiB of free space", directory.string(),
                               required_size >> 20));
}

fs::file_time_type GetLastWriteTime(const fs::path& etcd_directory) {
  fs::file_time_type time = fs::file_time_type::min();
  for (const char* name : {"member/snap", "member/wal"}) {
    for (const fs::path& file : ListDirectory(etcd_directory / name).value_or(Paths())) {
      std::error_code error;  // The time is then the minimum.
      time = std::max(time, fs::last_write_time(file, error));
    }
  }
  return time;
}

}  // namespace localemix
