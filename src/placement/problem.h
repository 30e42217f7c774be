#pragma once

#include "base/worker_pool.h"
#include "placement/capacity_tracker.h"

namespace localemix {

// The finest squares that the solver distinguishes: 64 m.
inline constexpr uint8_t kCellLevel = 6;

struct ProblemListener {
  ListenerKey key;  // With the position extrapolated to the time of the solve.
  Vector3 velocity;
  SiteIndex nearest_site = 0;  // Its cohort's site if that is live, or else the nearest live one.
  SiteIndex current_site = 0;  // If its site is lost or draining: where it is moving by itself.
  SiteIndex mapped_site = kNoSite;  // Where the map has it.
  bool is_hearing_voice = false;
  const SiteDelays* site_delays = nullptr;
};

// One solve's input, in the form that all policies share. It refers to `map` and `input`.
struct PlacementProblem {
  // `live_cluster` must have a site.
  PlacementProblem(const LocaleMap& locale_map, const PlacementInput& input,
                   LiveCluster live_cluster, WorkerPool& workers);

  size_t GetSiteCount() const { return cluster.sites.size(); }
  CompactDelay GetAccessDelay(const ProblemListener& listener, size_t site) const {
    return listener.site_delays->GetDelay(cluster.sites[site].id);
  }
  // The direct delay between two live sites.
  CompactDelay GetLinkDelay(size_t source, size_t target) const;
  // kNoSite if `excluded_site` is the only one.
  SiteIndex FindNearestSite(const ProblemListener& listener, SiteIndex excluded_site) const;

  const LocaleMap& map;
  const SiteMatrix& site_matrix;
  LiveCluster cluster;
  // Ordered by instance and along a Z curve of cells, so that the listeners of any locale are
  // consecutive. Those of one cell are ordered by ID.
  std::vector<ProblemListener> listeners;
};

// The position after `elapsed` at constant velocity, kept inside the world.
Vector3 PredictPosition(Vector3 position, Vector3 velocity, Duration elapsed);

}  // namespace localemix
