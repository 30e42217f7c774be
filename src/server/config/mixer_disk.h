#pragma once

#include <mutex>

#include "map/map_follower.h"
#include "server/config/epoch_file.h"

namespace localemix {

// The EpochStore in a mixer's data directory. `epoch` is an EpochFile, and `map_cache/snapshot`
// holds the map with its digest. An unreadable snapshot is logged and ignored.
class MixerDisk final : public EpochStore {
 public:
  // Fails as EpochFile::Open does.
  static Result<std::unique_ptr<MixerDisk>> Open(const std::filesystem::path& directory);

  // These three do no I/O, and may run concurrently with Flush.
  void StoreEpoch(Epoch epoch) override { epoch_file_->StoreEpoch(epoch); }
  Epoch GetStoredEpoch() const override { return epoch_file_->GetStoredEpoch(); }
  void StoreMap(const LocaleMap& map) override;

  LocaleMap LoadMap() const override;

  // Writes and syncs what is not on disk yet. The next call repeats a write that failed.
  Result<> Flush();

 private:
  MixerDisk(std::unique_ptr<EpochFile> epoch_file, std::filesystem::path map_file)
      : epoch_file_(std::move(epoch_file)), map_file_(std::move(map_file)) {}

  Result<> FlushMap();

  std::unique_ptr<EpochFile> epoch_file_;
  std::filesystem::path map_file_;
  std::mutex mutex_;  // Guards `newest_map_`.
  LocaleMap newest_map_;
  LocaleMap flushed_map_;  // Retained, so that Flush frees a replaced map, and not StoreMap.
};

}  // namespace localemix
