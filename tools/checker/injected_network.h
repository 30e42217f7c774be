#pragma once

#include "checker/fault_timeline.h"
#include "checker/run_setup.h"

namespace localemix {

// One end of a route.
struct RouteEnd {
  size_t city_index = 0;
  Duration access_bound{};  // The access delay plus the jitter bound.
};

// Returns the sites of a ManifestEntry::path, from the speaker's to the listener's.
BoundedVector<SiteId, 6> DecodePath(uint32_t path);

// The injected delays and the live sites, from one fault or recovery until the next. A site is
// live while one of its mixers runs and is not isolated.
class InjectedNetwork {
 public:
  static constexpr Duration kNoRoute = 1h;

  InjectedNetwork(const RunSetup& setup, std::span<const FaultSpan> faults, Duration start_time);

  Duration GetStartTime() const { return start_time_; }
  const std::vector<SiteId>& GetLiveSites() const { return live_sites_; }

  size_t GetCityIndex(SiteId site_id) const { return sites_.at(ToInteger(site_id)).city_index; }
  // Whether a mixer runs at a site whose link to the player's city is not cut.
  bool CanReachMixer(RouteEnd player) const;

  // The shortest route through one or two live sites, or kNoRoute.
  Duration GetBestRoute(RouteEnd speaker, RouteEnd listener) const;
  // The same, among routes whose last site is `mixing_site`.
  Duration GetBestRoute(RouteEnd speaker, SiteId mixing_site, RouteEnd listener) const;
  // The delay of the later of the two players' positions, at the live site where that is lowest.
  Duration GetLowestPositionAge(RouteEnd speaker, RouteEnd listener) const;

  // The live sites that tie for the shortest path between two others, if that beats their link.
  SiteMask FindFastestRelays(SiteId from, SiteId to) const;
  bool IsLinkCut(SiteId from, SiteId to) const { return GetLinkDelay(from, to) >= kNoRoute; }

  // Evidence names sites and not mixers, so these assume each site's most delayed mixer.
  Duration GetAccessDelay(RouteEnd player, SiteId site_id) const;
  Duration GetPathDelay(RouteEnd speaker, std::span<const SiteId> path, RouteEnd listener) const;

 private:
  struct Site {
    size_t city_index = 0;
    Duration min_added_delay = kNoRoute;  // Over its live mixers.
    Duration max_added_delay{};
    bool has_running_mixer = false;
    std::vector<Duration> city_delays;       // Indexed by city.
    std::vector<Duration> usable_delays;     // The same, with kNoRoute for a link that is cut.
    std::vector<Duration> best_city_delays;  // The same, through the best live ingress site.
  };

  Duration GetLinkDelay(SiteId from, SiteId to) const {
    return sites_[ToInteger(from)].usable_delays[GetCityIndex(to)];
  }
  void ApplyMixerFaults(NodeId mixer_id, Site& site, std::span<const FaultSpan> faults);
  void ApplyLinkFault(const FiredFault& fault, size_t city_index, size_t other_city_index);
  void ComputeBestDelays(SiteId site_id);

  Duration start_time_;
  std::vector<Site> sites_;
  std::vector<SiteId> live_sites_;
};

}  // namespace localemix
