#pragma once

// Predicts a pair's route from measured delays, for reports to operators.

#include <optional>

#include "protocol/site_delays.h"

namespace localemix {

// The longest best route of a feasible pair.
inline constexpr Duration kMaxFeasibleRoute = 100ms;

struct PairRoute {
  SiteId ingress_site{};
  std::optional<SiteId> relay_site;
  SiteId listener_site{};
  Duration uplink{};    // From the speaker to `ingress_site`, with the jitter bound.
  Duration backbone{};  // From there to `listener_site`.
  Duration downlink{};  // From there to the listener, with the jitter bound.

  Duration GetDelay() const { return uplink + backbone + downlink; }
  // False if a leg is unmeasured.
  bool IsReachable() const { return GetDelay() < FromCompactDelay(kUnreachable); }
};

class RouteModel {
 public:
  RouteModel(const SiteMatrix& matrix, SiteMask live_sites);

  // The shortest route through any one or two live sites. It does not depend on the placement.
  PairRoute FindBestRoute(const SiteDelays& speaker, const SiteDelays& listener) const;
  // The route under a policy without relays and second uplinks.
  PairRoute GetDirectRoute(const SiteDelays& speaker, SiteId speaker_site,
                           const SiteDelays& listener, SiteId listener_site) const;
  // The route from `ingress_site`, through a third site where that is faster.
  PairRoute GetRelayedRoute(const SiteDelays& speaker, SiteId ingress_site,
                            const SiteDelays& listener, SiteId listener_site) const;
  // The route under a policy with both. The speaker has an uplink to each of `ingress_sites`.
  PairRoute FindFastestRoute(const SiteDelays& speaker, SiteMask ingress_sites,
                             const SiteDelays& listener, SiteId listener_site) const;

 private:
  Duration GetLinkDelay(SiteId source, SiteId target) const;

  SiteMatrix matrix_;
  BoundedVector<SiteId, kMaxSites> live_sites_;
  std::array<std::array<std::optional<SiteId>, kMaxSites>, kMaxSites> relay_sites_;
};

}  // namespace localemix
