#pragma once

#include "server/cluster/cluster_layout.h"

namespace localemix {

// Returns `layout` with the client addresses in the running cluster's map, which an operator may
// have changed. It is unchanged if no controller answers.
ClusterLayout ApplyAdvertisedAddresses(ClusterLayout layout);

}  // namespace localemix
