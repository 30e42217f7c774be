#include "checker/injected_network.h"

namespace localemix {

BoundedVector<SiteId, 6> DecodePath(uint32_t path) {
  BoundedVector<SiteId, 6> sites;
  for (; path != 0; path /= 64) sites.push_back(static_cast<SiteId>(path % 64 - 1));
  return sites;
}

InjectedNetwork::InjectedNetwork(const RunSetup& setup, std::span<const FaultSpan> faults,
                                 Duration start_time)
    : start_time_(start_time) {
  const LatencyMatrix& matrix = *setup.matrix;
  for (const std::string& city : setup.site_cities) {
    Site& site = sites_.emplace_back();
    site.city_index = matrix.FindCityIndex(city).value();
    for (size_t index = 0; index < matrix.GetCityNames().size(); ++index) {
      site.city_delays.push_back(matrix.GetDelay(site.city_index, index));
    }
    site.usable_delays = site.city_delays;
  }

  std::vector<FaultSpan> active_faults;
  std::ranges::copy_if(faults, std::back_inserter(active_faults),
                       [&](const FaultSpan& span) { return span.IsInForce(start_time); });
  for (const auto& [mixer_id, site_id] : setup.mixer_sites) {
    ApplyMixerFaults(mixer_id, sites_[ToInteger(site_id)], active_faults);
  }
  for (const FaultSpan& span : active_faults) {
    if (span.fault.node_id != kNoNode) continue;
    const size_t first = matrix.FindCityIndex(span.fault.city).value();
    const size_t second = matrix.FindCityIndex(span.fault.other_city).value();
    ApplyLinkFault(span.fault, first, second);
    if (first != second) ApplyLinkFault(span.fault, second, first);
  }

  for (size_t index = 0; index < sites_.size(); ++index) {
    if (sites_[index].min_added_delay < kNoRoute) live_sites_.push_back(static_cast<SiteId>(index));
  }
  for (const SiteId site_id : live_sites_) ComputeBestDelays(site_id);
}

void InjectedNetwork::ApplyMixerFaults(NodeId mixer_id, Site& site,
                                       std::span<const FaultSpan> faults) {
  Duration added_delay{};
  bool is_isolated = false;
  for (const FaultSpan& span : faults) {
    if (span.fault.node_id != mixer_id) continue;
    if (span.StopsNode()) return;
    if (span.CutsServerLinks()) is_isolated = true;
    if (span.AddsDelay()) added_delay += span.fault.added_delay;
  }
  site.has_running_mixer = true;
  site.max_added_delay = std::max(site.max_added_delay, added_delay);
  if (!is_isolated) site.min_added_delay = std::min(site.min_added_delay, added_delay);
}

void InjectedNetwork::ApplyLinkFault(const FiredFault& fault, size_t city_index,
                                     size_t other_city_index) {
  const auto site = std::ranges::find(sites_, city_index, &Site::city_index);
  if (site == sites_.end()) return;
  const bool is_cut = fault.action != FaultAction::kDelay;
  site->usable_delays[other_city_index] += is_cut ? kNoRoute : fault.added_delay;
  if (!is_cut) site->city_delays[other_city_index] += fault.added_delay;
}

void InjectedNetwork::ComputeBestDelays(SiteId site_id) {
  Site& site = sites_[ToInteger(site_id)];
  site.best_city_delays = site.usable_delays;
  for (const SiteId ingress_id : live_sites_) {
    const Site& ingress = sites_[ToInteger(ingress_id)];
    const Duration hop = 2 * ingress.min_added_delay + ingress.usable_delays[site.city_index];
    for (size_t city = 0; city < site.city_delays.size(); ++city) {
      site.best_city_delays[city] =
          std::min(site.best_city_delays[city], ingress.usable_delays[city] + hop);
    }
  }
}

bool InjectedNetwork::CanReachMixer(RouteEnd player) const {
  return std::ranges::any_of(sites_, [&](const Site& site) {
    return site.has_running_mixer && site.usable_delays[player.city_index] < kNoRoute;
  });
}

Duration InjectedNetwork::GetBestRoute(RouteEnd speaker, RouteEnd listener) const {
  Duration best_route = kNoRoute;
  for (const SiteId site_id : live_sites_) {
    best_route = std::min(best_route, GetBestRoute(speaker, site_id, listener));
  }
  return best_route;
}

Duration InjectedNetwork::GetBestRoute(RouteEnd speaker, SiteId mixing_site,
                                       RouteEnd listener) const {
  const Site& site = sites_[ToInteger(mixing_site)];
  if (site.min_added_delay == kNoRoute) return kNoRoute;
  return speaker.access_bound + site.best_city_delays[speaker.city_index] +
         2 * site.min_added_delay + site.usable_delays[listener.city_index] + listener.access_bound;
}

Duration InjectedNetwork::GetLowestPositionAge(RouteEnd speaker, RouteEnd listener) const {
  Duration lowest = kNoRoute;
  for (const SiteId site_id : live_sites_) {
    const Site& site = sites_[ToInteger(site_id)];
    const Duration age = std::max(speaker.access_bound + site.best_city_delays[speaker.city_index],
                                  listener.access_bound + site.usable_delays[listener.city_index]);
    lowest = std::min(lowest, age + site.min_added_delay);
  }
  return lowest;
}

SiteMask InjectedNetwork::FindFastestRelays(SiteId from, SiteId to) const {
  constexpr Duration kTolerance = 2ms;  // Covers a mixer's hysteresis and measurement error.
  const auto get_delay = [&](SiteId relay) {
    return GetLinkDelay(from, relay) + 2 * sites_[ToInteger(relay)].min_added_delay +
           GetLinkDelay(relay, to);
  };
  Duration limit = std::min(GetLinkDelay(from, to), kNoRoute);
  for (const SiteId relay : live_sites_) limit = std::min(limit, get_delay(relay) + kTolerance);
  SiteMask relays = 0;
  for (const SiteId relay : live_sites_) {
    if (get_delay(relay) < limit) relays |= ToSiteMask(relay);
  }
  return relays;
}

Duration InjectedNetwork::GetAccessDelay(RouteEnd player, SiteId site_id) const {
  const Site& site = sites_.at(ToInteger(site_id));
  return player.access_bound + site.city_delays[player.city_index] + site.max_added_delay;
}

Duration InjectedNetwork::GetPathDelay(RouteEnd speaker, std::span<const SiteId> path,
                                       RouteEnd listener) const {
  if (path.empty()) return kNoRoute;
  Duration delay = GetAccessDelay(speaker, path.front()) + GetAccessDelay(listener, path.back());
  for (size_t index = 1; index < path.size(); ++index) {
    const Site& from = sites_.at(ToInteger(path[index - 1]));
    const Site& to = sites_.at(ToInteger(path[index]));
    delay += from.max_added_delay + from.city_delays[to.city_index] + to.max_added_delay;
  }
  return delay;
}

}  // namespace localemix
