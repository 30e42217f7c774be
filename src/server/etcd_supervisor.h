#pragma once

#include "server/settings.h"

namespace localemix {

// Runs one etcd member as a child process until SIGTERM or SIGINT.
//
// A member cannot tell whether its own disk is old. So at every start, while the others have a
// quorum, it is removed, added as a learner, and promoted once it has caught up. Without a quorum
// it follows the rules of etcd_recovery.h.
Result<> RunEtcdSupervisor(const EtcdSettings& settings);

}  // namespace localemix
