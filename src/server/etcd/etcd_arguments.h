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

// The command line of an etcd that is the only member of the image in `etcd_directory`. It serves
// clients on the member's peer port, which is free while the member is stopped, and which no
// controller uses.
std::vector<std::string> MakeVerificationArguments(const EtcdSettings& settings,
                                                   const std::filesystem::path& etcd_directory);

}  // namespace localemix
