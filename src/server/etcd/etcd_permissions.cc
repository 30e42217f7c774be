#include "server/etcd/etcd_permissions.h"

#include "server/process/files.h"
#include "server/process/log.h"

namespace localemix {

RecoveryPermissions::RecoveryPermissions(EtcdSettings& settings, const PermissionSources& sources)
    : settings_(settings), sources_(sources) {
  ApplyMinRecoveryDisksMarker();
  if (!sources_.lost_members_time) return;
  std::erase_if(settings_.lost_members, [&](const std::string& name) {
    if (ReadFile(GetRevocationFile(name)) != FormatDeclarationTime()) return false;
    LogWarning("etcd_lost_member_ignored",
               {{"name", name},
                {"reason",
                 "it has returned since lost_members was saved; remove it from "
                 "lost_members, or save the file again if it is lost again"}});
    return true;
  });
}

void RecoveryPermissions::RevokeLostMember(const std::string& name) {
  if (std::erase(settings_.lost_members, name) == 0) return;
  LogInfo("etcd_lost_member_returned", {{"name", name}});
  if (!sources_.lost_members_time) return;
  // A recovery needs the declaration of every member that answers, so one such file suffices.
  const Result<> result = WriteFileAtomically(GetRevocationFile(name), FormatDeclarationTime());
  if (!result) LogError("etcd_revocation_not_stored", {{"error", result.error()}});
}

void RecoveryPermissions::RevokeMinRecoveryDisks() {
  if (settings_.min_recovery_disks_scope == PermissionScope::kAlways ||
      std::exchange(settings_.min_recovery_disks, 0) == 0 || !sources_.min_recovery_disks_marker)
    return;
  const Result<> result = WriteFileAtomically(*sources_.min_recovery_disks_marker, "");
  if (!result) LogError("etcd_revocation_not_stored", {{"error", result.error()}});
}

void RecoveryPermissions::ApplyMinRecoveryDisksMarker() {
  const std::optional<std::filesystem::path>& marker = sources_.min_recovery_disks_marker;
  std::error_code error;
  if (!marker || !std::filesystem::exists(*marker, error) ||
      settings_.min_recovery_disks_scope == PermissionScope::kAlways)
    return;
  if (std::exchange(settings_.min_recovery_disks, 0) == 0) {
    std::filesystem::remove(*marker, error);  // The next value is a new permission.
  } else {
    LogWarning("etcd_min_recovery_disks_ignored",
               {{"reason", "it has applied once; set it to 0 or, to apply it again, delete " +
                               marker->string()}});
  }
}

std::filesystem::path RecoveryPermissions::GetRevocationFile(const std::string& name) const {
  return settings_.data_directory / ("returned." + name);
}

std::string RecoveryPermissions::FormatDeclarationTime() const {
  return std::to_string(sources_.lost_members_time->time_since_epoch().count());
}

}  // namespace localemix
