#pragma once

#include "server/config/settings.h"
#include "server/etcd/etcd_permissions.h"

namespace localemix {

// Runs one etcd member as a child process until SIGTERM or SIGINT.
//
// A member cannot tell whether its own disk is old, so etcd never resumes from it: each process has
// a new member ID and a new directory. While the others have a quorum, it catches up as a learner
// (etcd_rejoin.h). Otherwise it starts from a copy of the newest data (etcd_recovery.h).
Result<> RunEtcdSupervisor(const EtcdSettings& settings, const PermissionSources& sources);

}  // namespace localemix
