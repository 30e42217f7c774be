#pragma once

#include <string>
#include <vector>

#include "server/config/settings.h"
#include "server/etcd/etcd_membership.h"

namespace localemix {

// The command line of etcd. With `members_to_join`, it joins their cluster as a learner. Without,
// `etcd_directory` must hold an installed image.
std::vector<std::string> MakeEtcdArguments(const EtcdSettings& settings,
                                           const std::filesystem::path& etcd_directory,
                                           const RaftMembers& members_to_join);

}  // namespace localemix
