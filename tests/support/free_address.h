#pragma once

#include "server/cluster/cluster_layout.h"

namespace localemix {

// Returns the first of at least 40 ports that no other cluster takes until this thread ends.
inline Address ReserveFreeAddress() {
  return PlanCluster({}, "unused").value().processes[0].listen;
}

}  // namespace localemix
