#pragma once

#include <filesystem>

#include "base/task_runner.h"
#include "controller/backup_store.h"

namespace localemix {

// A BackupStore with one file for each map: <kind>-<epoch>-<branch ID>.backup. An automatic backup
// deletes the earlier ones of its incarnation that it succeeds. Nothing else is ever deleted.
class BackupDirectory final : public BackupStore {
 public:
  // `task_runner` encodes and writes the files.
  BackupDirectory(const std::filesystem::path& directory, TaskRunner& task_runner)
      : directory_(std::filesystem::absolute(directory).lexically_normal()),
        task_runner_(task_runner) {}

  void SaveMap(BackupKind kind, const LocaleMap& map, Digest deployment_id,
               Callback callback) override;
  SavedBackup FindNewestBackup(Digest deployment_id) const override;

 private:
  const std::filesystem::path directory_;
  TaskRunner& task_runner_;
};

}  // namespace localemix
