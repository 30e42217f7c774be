#include "server/config/mixer_disk.h"

#include <fmt/format.h>

#include "server/process/files.h"
#include "server/process/log.h"

namespace localemix {
namespace {

struct MapFile {
  Digest digest = 0;
  ByteView snapshot;
  LOCALEMIX_FIELDS(digest, snapshot)
};

Result<LocaleMap> DecodeMapFile(const std::string& content) {
  const Bytes bytes(content.begin(), content.end());
  MapFile file;
  if (!Deserialize(bytes, file) || HashBytes(file.snapshot) != file.digest)
    return MakeError(fmt::format("the file of {} bytes is truncated or corrupt", bytes.size()));
  const Result<MapDelta> snapshot = DecodeDelta(file.snapshot);
  if (!snapshot) return MakeError(snapshot.error());
  LocaleMap map;
  if (!map.ApplyDelta(*snapshot)) return MakeError("the file holds a delta instead of a snapshot");
  return map;
}

}  // namespace

Result<std::unique_ptr<MixerDisk>> MixerDisk::Open(const std::filesystem::path& directory) {
  auto epoch_file = EpochFile::Open(directory / "epoch");
  if (!epoch_file) return MakeError(epoch_file.error());
  const std::filesystem::path map_file = directory / "map_cache" / "snapshot";
  const auto files = ListDirectory(map_file.parent_path());
  if (!files) return MakeError(files.error());
  // A crash during a write leaves its temporary file.
  for (const std::filesystem::path& file : *files) {
    if (file == map_file) continue;
    if (const Result<> result = RemoveRecursively(file); !result) return MakeError(result.error());
  }
  return std::unique_ptr<MixerDisk>(new MixerDisk(std::move(*epoch_file), map_file));
}

void MixerDisk::StoreMap(const LocaleMap& map) {
  const std::lock_guard lock(mutex_);
  newest_map_ = map;
}

LocaleMap MixerDisk::LoadMap() const {
  if (!std::filesystem::exists(map_file_)) return {};
  Result<LocaleMap> map = ReadFile(map_file_, kMaxReliableMessageSize).and_then(DecodeMapFile);
  if (map) return std::move(*map);
  LogWarning("stored_map_ignored", {{"file", map_file_.native()}, {"error", map.error()}});
  return {};
}

Result<> MixerDisk::Flush() {
  // The map comes first, because one below the stored epoch is of no use after a crash.
  const Result<> map_result = FlushMap();
  const Result<> epoch_result = epoch_file_->Flush();
  return epoch_result ? map_result : epoch_result;
}

Result<> MixerDisk::FlushMap() {
  std::unique_lock lock(mutex_);
  const LocaleMap map = newest_map_;
  lock.unlock();
  if (map.GetEpoch() <= flushed_map_.GetEpoch()) return {};
  const Bytes snapshot = EncodeDelta(map.MakeSnapshot());
  const Bytes content = Serialize(MapFile{HashBytes(snapshot), snapshot});
  return WriteFileAtomically(map_file_, std::string(content.begin(), content.end())).map([&] {
    flushed_map_ = map;
  });
}

}  // namespace localemix
