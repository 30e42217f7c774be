#pragma once

// `lost_members` and `min_recovery_disks` permit a recovery that can lose data. An operator gives
// such a permission for one incident, so it must not apply to a later one.

#include <optional>

#include "server/config/settings.h"

namespace localemix {

struct PermissionSources {
  // Set if `lost_members` is from the configuration file, to that file's modification time.
  std::optional<std::filesystem::file_time_type> lost_members_time;
  // In the configuration file, `min_recovery_disks` is a standing policy instead.
  bool is_min_recovery_disks_a_flag = false;
};

// Removes expired permissions from a supervisor's settings.
class RecoveryPermissions {
 public:
  // Applies the revocations that were stored since the configuration file was last saved.
  RecoveryPermissions(EtcdSettings& settings, const PermissionSources& sources);

  // Called when the supervisor of the member `name` has answered.
  void RevokeLostMember(const std::string& name);
  // Called when this member has a quorum.
  void RevokeMinRecoveryDisks();

 private:
  std::filesystem::path GetRevocationFile(const std::string& name) const;
  std::string FormatDeclarationTime() const;

  EtcdSettings& settings_;
  const PermissionSources sources_;
};

}  // namespace localemix
