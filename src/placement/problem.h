#pragma once

#include "base/worker_pool.h"
#include "placement/capacity_tracker.h"

namespace localemix {

// The finest squares that the solver distinguishes: 64 m.
inline constexpr uint8_t kCellLevel = 6;

struct ProblemListener {
  ListenerKey key;  // With the position extrapolated to the time of the solve.
  Vector3 velocity;
  NodeId mixer{};
  SiteMask second_uplink_sites = 0;
  SiteIndex nearest_site = 0;  // Its cohort's site if that is live, or else the nearest live one.
  SiteIndex current_site = 0;  // If its site is lost or draining: where it is moving by itself.
  bool is_hearing_voice = false;
  std::optional<SiteId> standby_hint;
  CompactDelay overhead = 0;
};

// One solve's input, in the form that all policies share. It refers to `map` and `input`.
struct PlacementProblem {
  // `live_cluster` must have a site.
  PlacementProblem(const LocaleMap& locale_map, const PlacementInput& input,
                   LiveCluster live_cluster, WorkerPool& workers);

  size_t GetSiteCount() const { return cluster.sites.size(); }
  // The delays between a listener and the live sites, padded with kUnreachable to `lane_count`.
  std::span<const int16_t> GetAccessDelays(size_t listener_index) const {
    return std::span(access_delays).subspan(listener_index * lane_count, lane_count);
  }
  // The direct delay between two live sites.
  CompactDelay GetLinkDelay(size_t source, size_t target) const;
  // `excluded_site` may be kNoSite, and must not be the only site.
  SiteIndex FindNearestSite(size_t listener_index, SiteIndex excluded_site) const;

  const LocaleMap& map;
  const SiteMatrix& site_matrix;
  LiveCluster cluster;
  // Ordered by instance and along a Z curve of cells, so that the listeners of any locale are
  // consecutive. Those of one cell are ordered by ID.
  std::vector<ProblemListener> listeners;
  size_t lane_count;  // kMaxSites, or half of it if that covers the live sites.
  std::vector<int16_t> access_delays;
};

// The position after `elapsed` at constant velocity, kept inside the world.
Vector3 PredictPosition(Vector3 position, Vector3 velocity, Duration elapsed);

}  // namespace localemix
