#pragma once

#include <map>

#include "controller/backup_store.h"

namespace localemix {

struct MemoryBackupStore : BackupStore {
  struct Backup {
    std::string file;
    LocaleMap map;
  };

  void SaveMap(BackupKind kind, const LocaleMap& map, Digest /*deployment_id*/,
               Callback callback) override {
    if (is_full) return callback(MakeError("the disk is full"));
    backups[kind].push_back({"backup-" + std::to_string(++saved_count), map});
    callback(backups[kind].back().file);
  }
  SavedBackup FindNewestBackup(Digest /*deployment_id*/) const override { return backup_at_start; }
  // Throws if there is none.
  const Backup& GetLastBackup(BackupKind kind) const { return backups.at(kind).back(); }

  std::map<BackupKind, std::vector<Backup>> backups;
  SavedBackup backup_at_start;  // By default, a controller starts with an empty disk.
  size_t saved_count = 0;
  bool is_full = false;
};

}  // namespace localemix
