#pragma once

#include <map>

#include "controller/backup_store.h"
#include "controller/map_log.h"

namespace localemix {

// Decides which maps a controller saves, one at a time: every conflicting map, the map that a
// restore replaces, and the current map after its configuration has changed.
class BackupScheduler {
 public:
  // The minimum time between two automatic backups, and before a failed attempt is repeated.
  static constexpr Duration kBackupInterval = 10s;

  // Saves nothing if `store` is null.
  BackupScheduler(BackupStore* store, Digest deployment_id, const LocaleMap& map, const MapLog& log)
      : store_(store), deployment_id_(deployment_id), map_(map), log_(log) {}

  // `is_map_verified` is false while the map store may have been rolled back unnoticed.
  void Poll(TimePoint now, bool is_map_verified);
  // Returns nullopt until the current map and all conflicting ones are saved, so call it
  // repeatedly. Then returns the current map's file, which is empty if there is no map.
  std::optional<Result<std::string>> SaveReplacedMaps();
  // Of the conflicting maps that are saved and unresolved.
  std::vector<std::string> ListConflictFiles() const;
  // Of the latest attempt. Empty if it succeeded.
  const std::string& GetError() const { return error_; }

 private:
  struct SavedMap {
    MapVersion version;
    Result<std::string> file;
  };

  void StartSave(BackupKind kind, const LocaleMap& map, BackupStore::Callback callback);
  // Returns a conflicting map that is not saved yet, or null.
  const LocaleMap* FindUnsavedConflict() const;
  void SaveConflict(const LocaleMap& map, BackupStore::Callback callback);

  BackupStore* const store_;
  const Digest deployment_id_;
  const LocaleMap& map_;
  const MapLog& log_;
  bool is_saving_ = false;
  std::string error_;
  TimePoint next_backup_time_ = kDistantPast;
  // The incarnation and the configuration digest of the last automatic backup.
  std::optional<std::pair<uint64_t, Digest>> saved_configuration_;
  std::map<std::pair<Epoch, Digest>, std::string> conflict_files_;
  std::optional<SavedMap> replaced_map_;  // Until SaveReplacedMaps has returned it.
};

}  // namespace localemix
