#pragma once

// `lost_members` and `min_recovery_disks` permit a recovery that can lose data. An operator gives
// such a permission for one incident, so it must not apply to a later one.

#include <optional>

#include "server/config/settings.h"

namespace localemix {

struct PermissionSources {
  // Set if `lost_members` is from the configuration file, to that file's modification time.
  std::optional<std::filesystem::file_time_type> lost_members_time;
  // Set if `min_recovery_disks` is from the configuration file. It exists once that value has
  // expired, and is beside that file, because the data directory is lost in the next incident.
  std::optional<std::filesystem::path> min_recovery_disks_marker;
};

// Removes expired permissions from a supervisor's settings.
class RecoveryPermissions {
 public:
  // Applies the stored revocations.
  RecoveryPermissions(EtcdSettings& settings, const PermissionSources& sources);

  // Called when the supervisor of the member `name` has answered.
  void RevokeLostMember(const std::string& name);
  // Called when this member has a quorum.
  void RevokeMinRecoveryDisks();

 private:
  void ApplyMinRecoveryDisksMarker();
  std::filesystem::path GetRevocationFile(const std::string& name) const;
  std::string FormatDeclarationTime() const;

  EtcdSettings& settings_;
  const PermissionSources sources_;
};

}  // namespace localemix
