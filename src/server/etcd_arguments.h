#pragma once

#include <string>
#include <vector>

#include "server/etcd_membership.h"
#include "server/settings.h"

namespace localemix {

inline std::filesystem::path GetEtcdDirectory(const EtcdSettings& settings) {
  return settings.data_directory / "etcd";
}
std::string GetOwnPeerUrl(const EtcdSettings& settings);

// The command line of etcd. With `current_members`, which include this one, it joins their
// cluster. Without, it resumes from its disk, or founds the cluster if the disk is empty.
std::vector<std::string> MakeEtcdArguments(const EtcdSettings& settings,
                                           const RaftMembers& current_members);

}  // namespace localemix
