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

Result<BackupFile> DecodeFile(ByteView backup) {
  BackupFile file;
  if (!Reader(backup).Read(file.signature) || file.signature != kSignature) {
    return MakeError(fmt::format("the {} bytes are not a localemix backup", backup.size()));
  }
  if (!Deserialize(backup, file) || HashBytes(file.snapshot) != file.digest) {
    return MakeError(fmt::format("the backup of {} bytes is truncated or corrupt", backup.size()));
  }
  return file;
}

Result<MapDelta> DecodeSnapshot(ByteView backup) {
  const Result<BackupFile> file = DecodeFile(backup);
  if (!file) return MakeError(file.error());
  Result<MapDelta> snapshot = DecodeDelta(file->snapshot);
  if (snapshot && (!snapshot->change.history || snapshot->change.history->branches.empty())) {
    // All upgraded clusters have branch 0. Only those that restore this file get the other one.
    snapshot->change.history = {
        .branches = {{file->digest, snapshot->epoch}, {0, snapshot->epoch}}};
  }
  return snapshot;
}

bool IsOfSameDeployment(const MapChange& first, const MapChange& second) {
  if (first.history->deployment_id != 0 && second.history->deployment_id != 0) {
    return first.history->deployment_id == second.history->deployment_id;
  }
  return std::ranges::any_of(first.members.upserted, [&](const Member& member) {
    return member.role == MemberRole::kController &&
           std::ranges::any_of(second.members.upserted, [&](const Member& other) {
             return other.id == member.id && other.role == member.role &&
                    other.peer_address == member.peer_address;
           });
  });
}

bool SucceedsSnapshot(const MapDelta& snapshot, const MapDelta& old_snapshot) {
  const MapHistory& history = *snapshot.change.history;
  const MapHistory& old_history = *old_snapshot.change.history;
  if (!history.IncludesHistory(old_history)) return false;
  if (old_snapshot.epoch == snapshot.epoch) return Serialize(old_snapshot) == Serialize(snapshot);
  if (old_history.branches.back().id != 0 ||
      IsOfSameDeployment(snapshot.change, old_snapshot.change))
    return true;
  const MapBranch& file_branch = old_history.branches.front();
  return file_branch.id != 0 && history.IncludesBranch(file_branch);
}

}  // namespace

Bytes EncodeBackup(const LocaleMap& map, Digest deployment_id) {
  MapDelta delta{.epoch = map.GetEpoch(), .change = map.ExportConfiguration()};
  delta.change.history = map.GetHistory();
  delta.change.history->deployment_id = deployment_id;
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
  if (!DecodeFile(old_file)) return {};
  const Result<MapDelta> old_snapshot = DecodeSnapshot(old_file);
  if (!old_snapshot) {
    return MakeError(fmt::format("it is an intact backup, but its {}. Choose another file name",
                                 old_snapshot.error()));
  }
  if (old_snapshot->epoch == kNoEpoch || SucceedsSnapshot(*snapshot, *old_snapshot)) return {};
  if (!IsOfSameDeployment(snapshot->change, old_snapshot->change)) {
    return MakeError(
        "it is a backup of another deployment, or of one with other `[[members]]`. Choose another "
        "file name. Restore it only to replace this cluster's settings and sanctions");
  }
  return MakeError(fmt::format(
      "it is a backup of epoch {}, which the controller's map of epoch {} does not succeed, so the "
      "cluster may have lost data. Restore it, or choose another file name",
      ToInteger(old_snapshot->epoch), ToInteger(snapshot->epoch)));
}

}  // namespace localemix
