#pragma once

// A schedule can wipe most of etcd's disks, which needs an operator. These functions do its part.

#include "server/cluster/cluster_layout.h"

namespace localemix {

// True if every controller reports `etcd-lost-data`.
bool NeedsRestore(const ClusterLayout& layout);
// Saves and restores the controllers' newest map, as docs/locale-map.md says. Nothing may be
// written meanwhile. After a failure, NeedsRestore stays true.
void RestoreNewestMap(const ClusterLayout& layout);

}  // namespace localemix
