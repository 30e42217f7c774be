#pragma once

#include <nlohmann/json_fwd.hpp>

#include "server/cluster/cluster_supervisor.h"

namespace localemix {

// Returns an object for each site. `is_ready` means that one of its mixers accepts players.
// `is_needed` marks a stopped control site without which restarted mixers cannot read the map.
nlohmann::json DescribeSites(const ClusterLayout& layout, const ProcessIds& process_ids);

}  // namespace localemix
