#pragma once

// A cluster of several machines has a directory hosts/<IP address> for each: a state directory with
// only that host's processes and the secrets that they need.

#include "server/cluster/cluster_layout.h"

namespace localemix {

bool HasHostDirectories(const ClusterLayout& layout);
std::filesystem::path GetHostDirectory(const ClusterLayout& layout, const ProcessLayout& process);

// WriteCluster and WriteHostDirectories. After a failure, HasCluster is still false.
Result<> WriteDeployment(const ClusterLayout& layout);

// Creates or updates the directories. Call it after each change of the secrets or the processes. It
// keeps a process's existing configuration, which may have been edited, and an HTTPS certificate
// of another authority. Hosts, whose etcd trusts ca.crt, get only the cluster's own authority.
Result<> WriteHostDirectories(const ClusterLayout& layout);

}  // namespace localemix
