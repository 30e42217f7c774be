#include "map/map_backup.h"

#include <fmt/core.h>

namespace localemix {
namespace {

constexpr char kSignature[] = "localemix backup";

struct BackupFile {
  std::string signature;
  Digest digest = 0;
  ByteView snapshot;
  LOCALEMIX_FIELDS(signature, digest, snapshot)
};

}  // namespace

Bytes EncodeBackup(const LocaleMap& map) {
  const Bytes snapshot =
      EncodeDelta({.epoch = map.GetEpoch(), .change = map.ExportConfiguration()});
  return Serialize(BackupFile{kSignature, HashBytes(snapshot), snapshot});
}

Result<MapChange> DecodeBackup(ByteView backup) {
  BackupFile file;
  if (!Reader(backup).Read(file.signature) || file.signature != kSignature) {
    return MakeError(fmt::format("the {} bytes are not a localemix backup", backup.size()));
  }
  if (!Deserialize(backup, file) || HashBytes(file.snapshot) != file.digest) {
    return MakeError(fmt::format("the backup of {} bytes is truncated or corrupt", backup.size()));
  }
  return DecodeDelta(file.snapshot).map([](MapDelta&& delta) { return std::move(delta.change); });
}

}  // namespace localemix
