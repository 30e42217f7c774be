#include "controller/backup_scheduler.h"

namespace localemix {

void BackupScheduler::Poll(TimePoint now, bool is_map_verified) {
  if (store_ == nullptr || is_saving_) return;
  const bool is_due = now >= next_backup_time_;
  if (const LocaleMap* conflict = FindUnsavedConflict(); conflict && (is_due || error_.empty())) {
    next_backup_time_ = now + kBackupInterval;
    return SaveConflict(*conflict, nullptr);
  }
  // The copy of a rolled-back store may be older than the last backup, and would look newer.
  if (!is_due || !is_map_verified || !log_.IsSynchronized() || map_.GetEpoch() == kNoEpoch) return;
  const std::pair configuration(GetIncarnation(map_.GetEpoch()), map_.GetConfigurationDigest());
  if (configuration == saved_configuration_ && error_.empty()) return;
  next_backup_time_ = now + kBackupInterval;
  StartSave(BackupKind::kAutomatic, map_, [this, configuration](const Result<std::string>& file) {
    if (file) saved_configuration_ = configuration;
  });
}

std::optional<Result<std::string>> BackupScheduler::SaveReplacedMaps() {
  if (store_ == nullptr) return "";
  if (is_saving_) return std::nullopt;
  const MapVersion version = map_.GetVersion();
  const bool has_result = replaced_map_ && replaced_map_->version == version;
  const LocaleMap* conflict = FindUnsavedConflict();
  if (has_result && (!replaced_map_->file || conflict == nullptr))
    return std::exchange(replaced_map_, std::nullopt)->file;
  if (conflict != nullptr) {
    SaveConflict(*conflict, [this, version](const Result<std::string>& file) {
      if (!file) replaced_map_ = {version, file};
    });
  } else if (version.epoch == kNoEpoch) {
    return "";
  } else {
    StartSave(BackupKind::kReplaced, map_, [this, version](const Result<std::string>& file) {
      replaced_map_ = {version, file};
    });
  }
  return std::nullopt;
}

std::vector<std::string> BackupScheduler::ListConflictFiles() const {
  std::vector<std::string> files;
  for (const auto& [epoch, map] : log_.GetConflictingMaps()) {
    const auto entry = conflict_files_.find({epoch, map.GetDigest()});
    if (entry != conflict_files_.end()) files.push_back(entry->second);
  }
  return files;
}

void BackupScheduler::StartSave(BackupKind kind, const LocaleMap& map,
                                BackupStore::Callback callback) {
  is_saving_ = true;
  store_->SaveMap(kind, map, deployment_id_,
                  [this, callback = std::move(callback)](const Result<std::string>& file) {
                    is_saving_ = false;
                    error_ = file ? "" : file.error();
                    callback(file);
                  });
}

const LocaleMap* BackupScheduler::FindUnsavedConflict() const {
  for (const auto& [epoch, map] : log_.GetConflictingMaps()) {
    if (!conflict_files_.contains({epoch, map.GetDigest()})) return &map;
  }
  return nullptr;
}

void BackupScheduler::SaveConflict(const LocaleMap& map, BackupStore::Callback callback) {
  StartSave(BackupKind::kConflicting, map,
            [this, key = std::pair(map.GetEpoch(), map.GetDigest()),
             callback = std::move(callback)](const Result<std::string>& file) {
              if (file) conflict_files_[key] = *file;
              if (callback) callback(file);
            });
}

}  // namespace localemix
