#include "checker/observed_route.h"

#include "checker/thresholds.h"

namespace localemix {

ObservedRoute::ObservedRoute(const RunFacts& facts, const PlayerFacts& speaker,
                             const PlayerFacts& listener, Duration capture_time,
                             const PlayedRun* previous, const PlayedRun* next)
    : facts_(facts), speaker_(speaker), listener_(listener), flight_times_{capture_time} {
  const std::optional<SiteId> first = facts.FindHolderSite(speaker, capture_time);
  const std::optional<SiteId> last = facts.FindHolderSite(listener, capture_time);
  if (first && last) AddForwardingPaths(*first, *last);
  if (last) AddSecondUplinks(*last);
  std::optional<Duration> played_delay;
  for (const PlayedRun* run : {previous, next}) {
    if (!run) continue;
    AddPath(DecodePath(run->path), first);
    played_delay = std::min(played_delay.value_or(run->delay), run->delay);
  }
  flight_times_.end = capture_time + kFrameDuration +
                      std::max(delay_, played_delay.value_or(delay_ + thresholds::kRouteMargin));
  for (const Duration time : {flight_times_.start, flight_times_.end}) {
    mixer_ids_.push_back(speaker.history.FindLeaseHolder(time));
    mixer_ids_.push_back(listener.history.FindLeaseHolder(time));
    AddGateways(listener.history.FindLeaseHolder(time));
  }
  // A speaker sends to its previous lease holder until it has learned of the handover.
  mixer_ids_.push_back(
      speaker.history.FindLeaseHolder(capture_time - facts.GetHolderDelay(speaker, capture_time)));
  for (const PlayerFacts* player : {&speaker, &listener}) {
    for (const NodeId id : player->history.FindSuccessors(flight_times_)) mixer_ids_.push_back(id);
  }
  const std::optional<SiteId> successor = facts.FindHolderSite(listener, flight_times_.end);
  if (!successor || successor == last) return;
  if (first) AddForwardingPaths(*first, *successor);
  AddSecondUplinks(*successor);
}

void ObservedRoute::AddGateways(NodeId destination) {
  const GatewayRoutes& routes = facts_.GetEvidence().gateway_routes;
  const auto runs = routes.find({destination, speaker_.GetId()});
  const auto mixer = facts_.GetSetup().mixer_sites.find(destination);
  if (runs == routes.end() || mixer == facts_.GetSetup().mixer_sites.end()) return;
  const size_t city_index = facts_.GetNetwork(flight_times_.start).GetCityIndex(mixer->second);
  for (const GatewayRun& run : runs->second) {
    if (!run.capture_times.Widen(kCaptureTolerance).Contains(flight_times_.start)) continue;
    mixer_ids_.push_back(run.gateway_id);
    links_.emplace_back(city_index, city_index);
  }
}

void ObservedRoute::AddSecondUplinks(SiteId destination) {
  const Duration time = flight_times_.start;
  const std::vector<PlannedUplinks>& changes = speaker_.history.uplink_changes;
  for (auto plan = changes.rbegin(); plan != changes.rend(); ++plan) {
    if (plan->send_time > time) continue;
    for (const PlannedUplink& uplink : plan->uplinks) {
      const auto mixer = facts_.GetSetup().mixer_sites.find(uplink.mixer_id);
      if (mixer == facts_.GetSetup().mixer_sites.end() ||
          (uplink.destinations & ToSiteMask(destination)) == 0)
        continue;
      mixer_ids_.push_back(uplink.mixer_id);
      AddForwardingPaths(mixer->second, destination);
    }
    // A plan stays in force until its successor has reached the client.
    if (plan->send_time + facts_.GetHolderDelay(speaker_, time) < time) break;
  }
}

void ObservedRoute::AddForwardingPaths(SiteId ingress, SiteId destination) {
  AddPath(std::array{ingress, destination}, ingress);
  // A link keeps its relay until it has detected a fault.
  const Duration capture_time = flight_times_.start;
  for (const Duration time : {capture_time - thresholds::kFailoverLookBack, capture_time}) {
    const InjectedNetwork& network = facts_.GetNetwork(time);
    if (!facts_.GetSetup().uses_faster_relays && !network.IsLinkCut(ingress, destination)) continue;
    ForEachSiteIndex(network.FindFastestRelays(ingress, destination), [&](int relay) {
      AddPath(std::array{ingress, static_cast<SiteId>(relay), destination}, ingress);
    });
  }
}

void ObservedRoute::AddPath(std::span<const SiteId> sites, std::optional<SiteId> known_ingress) {
  if (sites.empty()) return;
  const Duration time = flight_times_.start;
  const InjectedNetwork& network = facts_.GetNetwork(time);
  delay_ = std::max(delay_, network.GetPathDelay(speaker_.route_end, sites, listener_.route_end));
  size_t city_index = speaker_.route_end.city_index;
  for (size_t index = 0; index < sites.size(); ++index) {
    const size_t next_city_index = network.GetCityIndex(sites[index]);
    links_.emplace_back(std::minmax(city_index, next_city_index));
    city_index = next_city_index;
    const bool is_mixer_known =
        index + 1 == sites.size() || (index == 0 && sites[0] == known_ingress);
    if (!is_mixer_known) transit_sites_ |= ToSiteMask(sites[index]);
  }
  links_.emplace_back(std::minmax(city_index, listener_.route_end.city_index));
}

bool ObservedRoute::PassesMixer(NodeId node_id) const {
  const std::map<NodeId, SiteId>& sites = facts_.GetSetup().mixer_sites;
  const auto mixer = sites.find(node_id);
  return mixer != sites.end() && (std::ranges::count(mixer_ids_, node_id) > 0 ||
                                  (transit_sites_ & ToSiteMask(mixer->second)) != 0);
}

bool ObservedRoute::CrossesHostStall(Interval times) const {
  return facts_.GetHostStalls().HasStallOnRoute(times, {speaker_.GetId(), listener_.GetId()},
                                                [&](NodeId id) { return PassesMixer(id); });
}

bool ObservedRoute::PassesTarget(const FiredFault& fault) const {
  if (fault.node_id != kNoNode) return PassesMixer(fault.node_id);
  const LatencyMatrix& matrix = *facts_.GetSetup().matrix;
  const std::pair<size_t, size_t> link =
      std::minmax({*matrix.FindCityIndex(fault.city), *matrix.FindCityIndex(fault.other_city)});
  return std::ranges::count(links_, link) > 0;
}

}  // namespace localemix
