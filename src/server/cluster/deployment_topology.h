#pragma once

#include "server/cluster/cluster_layout.h"

namespace localemix {

// Reads the topology of `cluster init`: the keys of LoadTopology, and `[[host]]` tables instead of
// `hosts`. Fails if the file leaves a host's site open, or a host unused.
Result<ClusterOptions> LoadDeploymentTopology(const std::filesystem::path& file,
                                              ClusterOptions options);

// A table of each host's sites and processes, and whether the loss of one host stops etcd.
std::string DescribeHosts(const ClusterLayout& layout);

}  // namespace localemix
