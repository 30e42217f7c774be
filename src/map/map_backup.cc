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
  Result<MapDelta> snapshot = DecodeDelta(file.snapshot);
  if (snapshot && !snapshot->change.history) {
    snapshot->change.history = {.branches = {{.last_epoch = snapshot->epoch}}};
  }
  return snapshot;
}

}  // namespace

Bytes EncodeBackup(const LocaleMap& map, Digest deployment_id) {
  MapDelta delta{.epoch = map.GetEpoch(), .change = map.ExportConfiguration()};
  delta.change.history = {map.GetHistory().branches, deployment_id};
  const Bytes snapshot = EncodeDelta(delta);
  return Serialize(BackupFile{kSignature, HashBytes(snapshot), snapshot});
}

Result<MapChange> DecodeBackup(ByteView backup) {
  return DecodeSnapshot(backup).map([](MapDelta&& delta) { return std::move(delta.change); });
}

Result<Epoch> ReadBackupEpoch(ByteView backup) {
  return DecodeSnapshot(backup).map([](const MapDelta& snapshot) { return snapshot.epoch; });
}

Result<> CheckBackupReplacement(ByteView old_file, ByteView backup) {
  const Result<MapDelta> snapshot = DecodeSnapshot(backup);
  if (!snapshot) return MakeError(snapshot.error());
  const Result<MapDelta> old_snapshot = DecodeSnapshot(old_file);
  if (!old_snapshot || old_snapshot->epoch == kNoEpoch) return {};
  if (snapshot->change.history->IncludesHistory(*old_snapshot->change.history) &&
      (old_snapshot->epoch < snapshot->epoch || Serialize(*old_snapshot) == Serialize(*snapshot))) {
    return {};
  }
  return MakeError(fmt::format(
      "it is a backup of epoch {}, which the controller's map of epoch {} does not succeed, so the "
      "cluster may have lost data",
      ToInteger(old_snapshot->epoch), ToInteger(snapshot->epoch)));
}

}  // namespace localemix
