#include "server/config/epoch_file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <boost/crc.hpp>
#include <sstream>

#include "net/file_descriptor.h"
#include "server/process/files.h"
#include "server/process/log.h"

namespace localemix {
namespace {

constexpr uint32_t kEpochFormatVersion = 1;
constexpr uint32_t kBranchFormatVersion = 2;
constexpr size_t kSlotSize = 4096;
constexpr size_t kSlotCount = 2;

struct Slot {
  uint32_t version = 0;
  uint64_t epoch = 0;
  uint64_t branch_id = 0;
  uint64_t branch_epoch = 0;
};

std::string FormatSlot(const Slot& slot) {
  std::string text = fmt::format("localemix-epoch {} {} ", slot.version, slot.epoch);
  if (slot.version == kBranchFormatVersion) {
    text += fmt::format("{} {} ", slot.branch_id, slot.branch_epoch);
  }
  boost::crc_32_type crc;
  crc.process_bytes(text.data(), text.size());
  return fmt::format("{:{}}\n", fmt::format("{}{:08x}", text, crc.checksum()), kSlotSize - 1);
}

std::optional<Slot> ParseSlot(const std::string& text) {
  Slot slot;
  std::string magic;
  std::istringstream stream(text);
  stream >> magic >> slot.version >> slot.epoch;
  if (slot.version == kBranchFormatVersion) stream >> slot.branch_id >> slot.branch_epoch;
  return FormatSlot(slot) == text ? std::optional(slot) : std::nullopt;
}

Result<> OverwriteSlot(const std::filesystem::path& file, size_t index, const std::string& text) {
  const FileDescriptor descriptor(open(file.c_str(), O_WRONLY | O_DSYNC | O_CLOEXEC));
  if (!descriptor.IsValid() ||
      pwrite(descriptor.GetValue(), text.data(), kSlotSize, index * kSlotSize) != kSlotSize) {
    return MakeSystemError("cannot write " + file.string());
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<EpochFile>> EpochFile::Open(const std::filesystem::path& file) {
  std::unique_ptr<EpochFile> store(new EpochFile(file));
  if (access(file.c_str(), F_OK) != 0 && errno == ENOENT) return store;
  Result<std::string> content = ReadFile(file);
  if (!content) {
    LogWarning("epoch_not_read", {{"error", content.error()}});
    return store;
  }
  content->resize(kSlotCount * kSlotSize);
  for (size_t index = 0; index < kSlotCount; ++index) {
    const std::optional<Slot> slot = ParseSlot(content->substr(index * kSlotSize, kSlotSize));
    if (!slot) {
      LogWarning("epoch_slot_corrupt", {{"file", file.native()}, {"slot", index}});
    } else if (slot->version != kEpochFormatVersion && slot->version != kBranchFormatVersion) {
      return MakeError(fmt::format("{}: format version {} is not supported; expected {} or {}",
                                   file.string(), slot->version, kEpochFormatVersion,
                                   kBranchFormatVersion));
    } else if (std::pair(Epoch{slot->epoch}, Epoch{slot->branch_epoch}) >=
               std::pair(store->GetStoredEpoch(), store->stored_branch_.last_epoch)) {
      store->pending_epoch_ = store->stored_epoch_ = Epoch{slot->epoch};
      store->pending_branch_ = store->stored_branch_ = {slot->branch_id, Epoch{slot->branch_epoch}};
      store->newest_slot_ = index;
    }
  }
  return store;
}

void EpochFile::StoreEpoch(Epoch epoch) { pending_epoch_ = std::max(pending_epoch_.load(), epoch); }

void EpochFile::StoreBranch(const MapBranch& branch) {
  StoreEpoch(branch.last_epoch);
  const std::lock_guard lock(branch_mutex_);
  pending_branch_ = branch;
}

MapBranch EpochFile::GetStoredBranch() const {
  const std::lock_guard lock(branch_mutex_);
  return stored_branch_;
}

Result<> EpochFile::Flush() {
  std::unique_lock lock(branch_mutex_);
  const MapBranch branch = pending_branch_;
  const Epoch epoch = pending_epoch_;
  if (newest_slot_ && epoch <= GetStoredEpoch() && branch.last_epoch <= stored_branch_.last_epoch)
    return {};
  lock.unlock();
  const uint32_t version =
      branch.last_epoch == kNoEpoch ? kEpochFormatVersion : kBranchFormatVersion;
  const std::string text =
      FormatSlot({version, ToInteger(epoch), branch.id, ToInteger(branch.last_epoch)});
  const size_t index = (newest_slot_.value_or(0) + 1) % kSlotCount;
  const bool can_overwrite = newest_slot_ && access(file_.c_str(), F_OK) == 0;
  const Result<> result =
      can_overwrite ? OverwriteSlot(file_, index, text) : WriteFileAtomically(file_, text + text);
  return result.map([&] {
    newest_slot_ = index;
    stored_epoch_ = epoch;
    lock.lock();
    stored_branch_ = branch;
  });
}

}  // namespace localemix
