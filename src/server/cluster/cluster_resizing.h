#pragma once

// Adds mixers to an existing state directory, and removes them. The locale map is not changed here.

#include "server/cluster/cluster_layout.h"

namespace localemix {

// Appends a mixer to `layout`, and its site and host if they are new. The mixer gets the lowest
// unused ports of `host`. `node_id` must exceed every ID of `layout`. Writes nothing.
ProcessLayout PlanAddedMixer(ClusterLayout& layout, NodeId node_id, const std::string& site_name,
                             const Address& host);

// Writes the files of a `mixer` that PlanAddedMixer returned, and those that list it.
Result<> WriteAddedMixer(const ClusterLayout& layout, const ProcessLayout& mixer);

// Deletes the files of `mixer`, and rewrites those that list it.
Result<> EraseMixer(ClusterLayout layout, const ProcessLayout& mixer);

}  // namespace localemix
