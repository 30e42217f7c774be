#pragma once

#include "server/cluster/cluster_layout.h"

namespace localemix {

// The names of the mixers and controllers that may lack a pending key.
struct KeyDistribution {
  std::vector<std::string> outdated_servers;     // They have answered without it.
  std::vector<std::string> unreachable_servers;  // They have not answered.
};

// Asks every server of `layout` whether it has loaded the newest keys of the secrets directory.
Result<KeyDistribution> FetchKeyDistribution(const ClusterLayout& layout);

}  // namespace localemix
