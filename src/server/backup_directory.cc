#include "server/backup_directory.h"

#include <fmt/format.h>

#include <map>
#include <regex>

#include "base/text.h"
#include "map/map_backup.h"
#include "server/process/files.h"
#include "server/process/log.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kBackupKindNames[] = {"automatic", "replaced", "conflicting"};
constexpr size_t kMaxBackupFileSize = size_t{128} << 20;

std::string FormatFileName(BackupKind kind, const MapBranch& branch) {
  return fmt::format("{}-{}-{:016x}.backup", kBackupKindNames[ToInteger(kind)],
                     ToInteger(branch.last_epoch), branch.id);
}

// Returns nullopt unless `name` is that of an automatic backup.
std::optional<MapBranch> ParseAutomaticFileName(const std::string& name) {
  static const std::regex kPattern(R"(automatic-(\d{1,19})-([0-9a-f]{16})\.backup)");
  std::smatch match;
  if (!std::regex_match(name, match, kPattern)) return std::nullopt;
  return MapBranch{std::stoull(match[2], nullptr, 16), Epoch{std::stoull(match[1])}};
}

Result<> RemoveSucceededBackups(const fs::path& directory, const MapHistory& history) {
  const Epoch epoch = history.branches.back().last_epoch;
  const Result<std::set<fs::path>> files = ListDirectory(directory);
  if (!files) return MakeError(files.error());
  for (const fs::path& file : *files) {
    const std::optional<MapBranch> branch = ParseAutomaticFileName(file.filename());
    if (!branch || branch->last_epoch >= epoch || !history.IncludesBranch(*branch) ||
        GetIncarnation(branch->last_epoch) != GetIncarnation(epoch))
      continue;
    if (Result<> result = RemoveRecursively(file); !result) return result;
  }
  return {};
}

Result<std::string> WriteBackup(const fs::path& directory, BackupKind kind, const LocaleMap& map,
                                Digest deployment_id) {
  const MapHistory history = map.GetHistory();
  const fs::path file = directory / FormatFileName(kind, history.branches.back());
  const Bytes backup = EncodeBackup(map, deployment_id);
  return WriteFileAtomically(file, std::string(backup.begin(), backup.end()))
      .and_then([&]() -> Result<> {
        if (kind == BackupKind::kAutomatic) return RemoveSucceededBackups(directory, history);
        LogWarning("map_saved", {{"file", file.native()}, {"epoch", ToInteger(map.GetEpoch())}});
        return {};
      })
      .map([&] { return file.string(); });
}

}  // namespace

void BackupDirectory::SaveMap(BackupKind kind, const LocaleMap& map, Digest deployment_id,
                              Callback callback) {
  const auto file = std::make_shared<Result<std::string>>();
  task_runner_.RunTask(
      [file, directory = directory_, kind, map, deployment_id] {
        *file = WriteBackup(directory, kind, map, deployment_id);
        if (!*file) LogError("map_not_saved", {{"error", file->error()}});
      },
      [file, callback = std::move(callback)](Duration /*elapsed*/) { callback(*file); });
}

SavedBackup BackupDirectory::FindNewestBackup(Digest deployment_id) const {
  std::multimap<Epoch, fs::path, std::greater<>> files;
  for (const fs::path& file : ListDirectory(directory_).value_or(std::set<fs::path>())) {
    if (const std::optional<MapBranch> branch = ParseAutomaticFileName(file.filename()))
      files.emplace(branch->last_epoch, file);
  }
  for (const auto& [epoch, file] : files) {
    const Result<MapChange> backup =
        ReadFile(file, kMaxBackupFileSize).and_then([](const std::string& content) {
          return DecodeBackup(ToByteView(content));
        });
    if (!backup) {
      LogWarning("backup_not_read", {{"file", file.native()}, {"error", backup.error()}});
    } else if (backup->history->deployment_id == deployment_id) {
      return {backup->history->branches.back().last_epoch, file};
    }
  }
  return {};
}

}  // namespace localemix
