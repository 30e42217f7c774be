#include "placement/route_model.h"

#include "peer/relay_selection.h"

namespace localemix {
namespace {

constexpr PairRoute kNoRoute{.backbone = FromCompactDelay(kUnreachable)};

void KeepShorterRoute(const PairRoute& candidate, PairRoute& shortest) {
  if (candidate.GetDelay() < shortest.GetDelay()) shortest = candidate;
}

}  // namespace

RouteModel::RouteModel(const SiteMatrix& matrix, SiteMask live_sites) : matrix_(matrix) {
  for (size_t index = 0; index < kMaxSites; ++index) {
    if ((live_sites >> index & 1) != 0) live_sites_.push_back(static_cast<SiteId>(index));
  }
  for (const SiteId source : live_sites_) {
    for (const SiteId target : live_sites_) {
      const RelayChoice relay =
          SelectRelaySite(matrix[ToInteger(source)], matrix, live_sites_, target, {});
      if (relay.is_faster && source != target)
        relay_sites_[ToInteger(source)][ToInteger(target)] = relay.site;
    }
  }
}

Duration RouteModel::GetLinkDelay(SiteId source, SiteId target) const {
  return source == target ? Duration{}
                          : FromCompactDelay(matrix_[ToInteger(source)].GetDelay(target));
}

PairRoute RouteModel::GetDirectRoute(const SiteDelays& speaker, SiteId speaker_site,
                                     const SiteDelays& listener, SiteId listener_site) const {
  return {.ingress_site = speaker_site,
          .listener_site = listener_site,
          .uplink = FromCompactDelay(speaker.GetDelay(speaker_site)),
          .backbone = GetLinkDelay(speaker_site, listener_site),
          .downlink = FromCompactDelay(listener.GetDelay(listener_site))};
}

PairRoute RouteModel::GetRelayedRoute(const SiteDelays& speaker, SiteId ingress_site,
                                      const SiteDelays& listener, SiteId listener_site) const {
  PairRoute route = GetDirectRoute(speaker, ingress_site, listener, listener_site);
  route.relay_site = relay_sites_[ToInteger(ingress_site)][ToInteger(listener_site)];
  if (route.relay_site) {
    route.backbone = GetLinkDelay(ingress_site, *route.relay_site) +
                     GetLinkDelay(*route.relay_site, listener_site);
  }
  return route;
}

PairRoute RouteModel::FindBestRoute(const SiteDelays& speaker, const SiteDelays& listener) const {
  PairRoute best = kNoRoute;
  for (const SiteId ingress_site : live_sites_) {
    for (const SiteId listener_site : live_sites_) {
      KeepShorterRoute(GetDirectRoute(speaker, ingress_site, listener, listener_site), best);
    }
  }
  return best;
}

PairRoute RouteModel::FindFastestRoute(const SiteDelays& speaker, SiteMask ingress_sites,
                                       const SiteDelays& listener, SiteId listener_site) const {
  PairRoute fastest = kNoRoute;
  for (const SiteId ingress_site : live_sites_) {
    if ((ingress_sites & ToSiteMask(ingress_site)) == 0) continue;
    KeepShorterRoute(GetRelayedRoute(speaker, ingress_site, listener, listener_site), fastest);
  }
  return fastest;
}

}  // namespace localemix
