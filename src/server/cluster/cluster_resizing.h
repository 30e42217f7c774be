#pragma once

// Adds mixers to an existing state directory, and removes them. The locale map is not changed here.

#include "server/cluster/cluster_layout.h"
#include "server/cluster/map_members.h"

namespace localemix {

// Returns the last mixer that was added to that site and host after `cluster init`, or null.
const ProcessLayout* FindAddedMixer(const ClusterLayout& layout, const std::string& site_name,
                                    const Address& host);

// Adds a mixer to `layout`, and its site and host if they are new. The mixer gets the lowest unused
// ports of `host`, and players reach it at the IP address of `client_host`. If `map` has a mixer at
// that address and site, as a failed attempt leaves it, the result has its ID. Fails if `layout`
// becomes invalid. Writes nothing.
Result<ProcessLayout> PlanAddedMixer(ClusterLayout& layout, const MapMembers& map,
                                     const std::string& site_name, const Address& host,
                                     const Address& client_host);

// Writes the files of a `mixer` that PlanAddedMixer returned, and those that list it. This and
// EraseMixer write cluster.toml last, so a command that has failed can be repeated.
Result<> WriteAddedMixer(const ClusterLayout& layout, const ProcessLayout& mixer);

// Deletes the files of `mixer`, and rewrites those that list it.
Result<> EraseMixer(ClusterLayout layout, const ProcessLayout& mixer);

}  // namespace localemix
