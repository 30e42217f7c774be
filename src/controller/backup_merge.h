#pragma once

#include "map/map_delta.h"

namespace localemix {

// A restore must not cut off a server, and one that is unreachable may still be running. So every
// member of `current` stays, with its role, site and addresses. If `backup` lists all current
// controllers, it is of this deployment: it then supplies the members' other fields, and adds its
// own sites and those of its members whose ID and peer address are free. Both arguments are changes
// to the empty map.
void MergeCurrentServers(const MapChange& current, MapChange& backup);

}  // namespace localemix
