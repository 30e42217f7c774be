#pragma once

#include <map>
#include <vector>

#include "map/reports.h"

namespace localemix {

// A listener's latest report.
struct ReportedListener {
  ListenerReport report;
  NodeId mixer{};           // The sender, which holds the listener's lease.
  TimePoint report_time{};  // On the controller's clock.
};

struct ReportedMixer {
  NodeId id{};
  MixerReport report;
};

// The soft state that one solve works from.
struct PlacementInput {
  TimePoint now{};
  std::vector<ReportedListener> listeners;  // Each player once. Any order; a stable one is faster.
  std::vector<ReportedMixer> mixers;        // A mixer of the map that is absent here is dead.
  SiteMatrix site_matrix;
};

// By the lease holder that has yet to receive them.
using MixerHints = std::map<NodeId, std::vector<StandbyHint>>;

}  // namespace localemix
