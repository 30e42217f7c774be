#pragma once

#include <set>

#include "map/map_delta.h"

namespace localemix {

// Equal for all controllers that were configured together, also after the loss of their disks.
Digest ComputeDeploymentId(Digest authority_digest, const MapChange& initial_map);

// A restore must not cut off a server, and one that is unreachable may still be running. So every
// member of `current` stays, with its role, site and addresses. If `backup` lists all current
// controllers, it is of this deployment: it then supplies the members' other fields, and adds its
// own sites and those of its members whose ID and peer address are free. Both arguments are changes
// to the empty map.
void MergeCurrentServers(const MapChange& current, MapChange& backup);

// The sites and members of a deployment that has lost the epoch of `backup`. Those of `backup`
// apply, and `older_map` adds only `running_servers` whose ID is free, and whose peer address no
// running member of `backup` has. Returns `older_map` if `backup` is of another deployment: if it
// lists no running controller, or lists one at another address.
MapChange ReconstructServers(const MapChange& older_map, const std::set<NodeId>& running_servers,
                             const MapChange& backup);

// Like ReconstructServers, for a deployment that has gone on with `current`. A mixer that was added
// to that stays even while it is paused, unless the backup's history has removed it.
MapChange RecoverLostServers(const MapChange& initial_map, const MapChange& current,
                             std::set<NodeId> running_servers, const MapChange& backup);

}  // namespace localemix
