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

Result<MapDelta> DecodeSnapshot(ByteView backup) {
  BackupFile file;
  if (!Reader(backup).Read(file.signature) || file.signature != kSignature) {
    return MakeError(fmt::format("the {} bytes are not a localemix backup", backup.size()));
  }
  if (!Deserialize(backup, file) || HashBytes(file.snapshot) != file.digest) {
    return MakeError(fmt::format("the backup of {} bytes is truncated or corrupt", backup.size()));
  }
  return DecodeDelta(file.snapshot);
}

}  // namespace

Bytes EncodeBackup(const LocaleMap& map) {
  const Bytes snapshot =
      EncodeDelta({.epoch = map.GetEpoch(), .change = map.ExportConfiguration()});
  return Serialize(BackupFile{kSignature, HashBytes(snapshot), snapshot});
}

Result<MapChange> DecodeBackup(ByteView backup) {
  return DecodeSnapshot(backup).map([](MapDelta&& delta) { return std::move(delta.change); });
}

Result<> CheckBackupReplacement(ByteView old_file, ByteView backup) {
  const Result<MapDelta> snapshot = DecodeSnapshot(backup);
  if (!snapshot) return MakeError(snapshot.error());
  const Result<MapDelta> old_snapshot = DecodeSnapshot(old_file);
  if (!old_snapshot || old_snapshot->epoch < snapshot->epoch ||
      EncodeDelta(*old_snapshot) == EncodeDelta(*snapshot)) {
    return {};
  }
  return MakeError(fmt::format(
      "it is a backup of epoch {}, and the controller has a different map of epoch {}, so the "
      "cluster may have lost data",
      ToInteger(old_snapshot->epoch), ToInteger(snapshot->epoch)));
}

}  // namespace localemix
