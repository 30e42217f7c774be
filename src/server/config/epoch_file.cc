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

constexpr uint32_t kMaxFormatVersion = 3;
constexpr size_t kSlotSize = 4096;
constexpr size_t kSlotCount = 2;

struct FileSlot {
  uint32_t version = 0;
  uint64_t epoch = 0;
  MapBranches branches;
  uint64_t change_epoch = 0;
};

Epoch GetLastEpoch(const MapBranches& branches) {
  return branches.empty() ? kNoEpoch : branches.back().last_epoch;
}

std::string FormatSlot(const FileSlot& slot) {
  std::string text = fmt::format("localemix-epoch {} {} ", slot.version, slot.epoch);
  if (slot.version == 3) text += fmt::format("{} ", slot.branches.size());
  for (const auto& [id, epoch] : slot.branches) text += fmt::format("{} {} ", id, ToInteger(epoch));
  if (slot.version == 3) text += fmt::format("{} ", slot.change_epoch);
  boost::crc_32_type crc;
  crc.process_bytes(text.data(), text.size());
  return fmt::format("{:{}}\n", fmt::format("{}{:08x}", text, crc.checksum()), kSlotSize - 1);
}

std::optional<FileSlot> ParseSlot(const std::string& text) {
  FileSlot slot;
  std::string magic;
  std::istringstream stream(text);
  stream >> magic >> slot.version >> slot.epoch;
  size_t branch_count = slot.version == 2 ? 1 : 0;
  if (slot.version == 3) stream >> branch_count;
  for (uint64_t id = 0, epoch = 0; slot.branches.size() < branch_count && stream >> id >> epoch;) {
    slot.branches.push_back({id, Epoch{epoch}});
  }
  slot.change_epoch = ToInteger(GetLastEpoch(slot.branches));
  if (slot.version == 3) stream >> slot.change_epoch;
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
    const std::optional<FileSlot> slot = ParseSlot(content->substr(index * kSlotSize, kSlotSize));
    if (!slot) {
      LogWarning("epoch_slot_corrupt", {{"file", file.native()}, {"slot", index}});
    } else if (slot->version == 0 || slot->version > kMaxFormatVersion) {
      return MakeError(fmt::format("{}: format version {} is not supported; expected 1 to {}",
                                   file.string(), slot->version, kMaxFormatVersion));
    } else if (std::pair(Epoch{slot->epoch}, GetLastEpoch(slot->branches)) >=
               std::pair(store->GetStoredEpoch(), GetLastEpoch(store->stored_branches_))) {
      store->pending_epoch_ = store->stored_epoch_ = Epoch{slot->epoch};
      store->pending_branches_ = store->stored_branches_ = slot->branches;
      store->pending_change_epoch_ = store->stored_change_epoch_ = Epoch{slot->change_epoch};
      store->newest_slot_ = index;
    }
  }
  return store;
}

void EpochFile::StoreEpoch(Epoch epoch) { pending_epoch_ = std::max(pending_epoch_.load(), epoch); }

void EpochFile::StoreBranches(const MapBranches& branches, Epoch change_epoch) {
  StoreEpoch(GetLastEpoch(branches));
  const std::lock_guard lock(branch_mutex_);
  pending_branches_ = branches;
  pending_change_epoch_ = change_epoch;
}

MapBranches EpochFile::GetStoredBranches() const {
  const std::lock_guard lock(branch_mutex_);
  return stored_branches_;
}

Result<> EpochFile::Flush() {
  std::unique_lock lock(branch_mutex_);
  const MapBranches branches = pending_branches_;
  const Epoch epoch = pending_epoch_;
  const Epoch change_epoch = pending_change_epoch_;
  if (newest_slot_ && epoch <= GetStoredEpoch() &&
      GetLastEpoch(branches) <= GetLastEpoch(stored_branches_))
    return {};
  lock.unlock();
  // The lowest version that holds both.
  const uint32_t version = change_epoch < GetLastEpoch(branches)
                               ? kMaxFormatVersion
                               : std::min<uint32_t>(branches.size() + 1, kMaxFormatVersion);
  const std::string text =
      FormatSlot({version, ToInteger(epoch), branches, ToInteger(change_epoch)});
  const size_t index = (newest_slot_.value_or(0) + 1) % kSlotCount;
  const bool can_overwrite = newest_slot_ && access(file_.c_str(), F_OK) == 0;
  const Result<> result =
      can_overwrite ? OverwriteSlot(file_, index, text) : WriteFileAtomically(file_, text + text);
  return result.map([&] {
    newest_slot_ = index;
    stored_epoch_ = epoch;
    stored_change_epoch_ = change_epoch;
    lock.lock();
    stored_branches_ = branches;
  });
}

}  // namespace localemix
