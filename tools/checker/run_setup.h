#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/media.h"
#include "workload/geography.h"
#include "workload/trace.h"

namespace localemix {

// The ground truth of a run, known before it starts and equal on every load host. Shards share it.
struct RunSetup {
  const Trace* trace = nullptr;
  const LatencyMatrix* matrix = nullptr;  // Has the city of every player and site.
  std::vector<std::string> site_cities;   // Indexed by SiteId.
  std::map<NodeId, SiteId> mixer_sites;
  Duration end_time{};
  std::vector<PlayerId> checked_listeners;  // Ordered. See SelectCheckedListeners.
  std::optional<Codec> codec;               // Absent if the evidence has no payloads.
  WorldSettings world;
};

}  // namespace localemix
