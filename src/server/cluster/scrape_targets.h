#pragma once

#include "map/locale_map.h"
#include "server/config/settings.h"

namespace localemix {

// The map's members in the format of Prometheus's HTTP service discovery. A member's HTTP address
// is the one in the cluster.toml of this server's host, or else the port after its peer address.
std::string FormatScrapeTargets(const LocaleMap& map, const ServerSettings& settings);

}  // namespace localemix
