#include "server/etcd/etcd_disk.h"

#include <fmt/format.h>

#include <regex>

#include "server/process/files.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;
using Paths = std::set<fs::path>;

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

Result<> RemoveDirectoriesExcept(const fs::path& data_directory, const Paths& retained) {
  const Result<Paths> directories = ListEtcdDirectories(data_directory);
  if (!directories) return MakeError(directories.error());
  for (const fs::path& directory : *directories) {
    if (retained.contains(directory)) continue;
    if (auto result = RemoveRecursively(directory); !result) return result;
  }
  return {};
}

}  // namespace

fs::path GetEtcdDirectory(const fs::path& data_directory, uint64_t member_id) {
  return data_directory / fmt::format("etcd.{:016x}", member_id);
}

Result<EtcdDisk> ScanEtcdDisk(const fs::path& data_directory) {
  const Result<Paths> directories = ListEtcdDirectories(data_directory);
  if (!directories) return MakeError(directories.error());
  EtcdDisk disk{GetEtcdDirectory(data_directory, 0)};
  std::pair<LogPosition, fs::path> newest_used;
  for (const fs::path& directory : *directories) {
    const Result<StoredLog> stored = ReadEtcdLog(directory);
    if (!stored) return MakeError(stored.error());
    const auto [position, max_term] = stored->summary;
    if (max_term == 0) continue;
    if (position >= disk.log.position) disk.newest_directory = directory;
    disk.log = {std::max(disk.log.position, position), std::max(disk.log.max_term, max_term)};
    if (!IsFoundingTerm(max_term)) newest_used = std::max(newest_used, {position, directory});
  }
  return RemoveDirectoriesExcept(data_directory, {disk.newest_directory, newest_used.second})
      .map([&] { return disk; });
}

Result<> RemoveOtherEtcdDirectories(const fs::path& data_directory, uint64_t member_id) {
  return RemoveDirectoriesExcept(data_directory, {GetEtcdDirectory(data_directory, member_id)});
}

}  // namespace localemix
