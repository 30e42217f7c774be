#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>

#include "map/map_follower.h"

namespace localemix {

// An EpochStore in a file of two 4 KiB slots. Each holds a line of text, padded with spaces:
//
//   localemix-epoch <format version> <epoch> <CRC-32 of the preceding text, in hexadecimal>
//
// In version 2, one branch's ID and last epoch follow <epoch>. In version 3, the number of
// branches, that many such pairs and the change epoch do. The slots are overwritten in turn, so a
// torn write leaves the previous epoch, and an update needs no free space.
class EpochFile final : public EpochStore {
 public:
  // A file that is missing, unreadable or without an intact slot counts as an empty disk: the mixer
  // catches up before it serves in any case. Fails if the file has another version.
  static Result<std::unique_ptr<EpochFile>> Open(const std::filesystem::path& file);

  // None waits for the disk, and all may run concurrently with Flush.
  void StoreEpoch(Epoch epoch) override;
  Epoch GetStoredEpoch() const override { return stored_epoch_; }
  void StoreBranches(const MapBranches& branches, Epoch change_epoch) override;
  MapBranches GetStoredBranches() const override;
  Epoch GetStoredChangeEpoch() const override { return stored_change_epoch_; }

  // Writes and syncs the highest epoch and the last branches, unless they are on disk already.
  Result<> Flush();

 private:
  explicit EpochFile(std::filesystem::path file) : file_(std::move(file)) {}

  std::filesystem::path file_;
  std::optional<size_t> newest_slot_;  // Nullopt until the file has an intact slot.
  std::atomic<Epoch> pending_epoch_{};
  std::atomic<Epoch> stored_epoch_{};
  std::atomic<Epoch> stored_change_epoch_{};
  mutable std::mutex branch_mutex_;  // Never held during I/O.
  Epoch pending_change_epoch_{};
  MapBranches pending_branches_;
  MapBranches stored_branches_;
};

}  // namespace localemix
