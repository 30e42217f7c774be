#include "checker/observed_route.h"

#include "checker/thresholds.h"

namespace localemix {

ObservedRoute::ObservedRoute(const RunFacts& facts, const PlayerFacts& speaker,
                             const PlayerFacts& listener, Duration capture_time,
                             const PlayedRun* previous, const PlayedRun* next)
    : facts_(facts), speaker_(speaker), listener_(listener), flight_times_{capture_time} {
  const std::optional<SiteId> first = facts.FindHolderSite(speaker, capture_time);
  const std::optional<SiteId> last = facts.FindHolderSite(listener, capture_time);
  if (first && last) AddPath(std::array{*first, *last});
  std::optional<Duration> played_delay;
  for (const PlayedRun* run : {previous, next}) {
    if (!run) continue;
    AddPath(DecodePath(run->path));
    played_delay = std::min(played_delay.value_or(run->delay), run->delay);
  }
  flight_times_.end = capture_time + kFrameDuration +
                      std::max(delay_, played_delay.value_or(delay_ + thresholds::kRouteMargin));
  for (const Duration time : {flight_times_.start, flight_times_.end}) {
    mixer_ids_.push_back(speaker.history.FindLeaseHolder(time));
    mixer_ids_.push_back(listener.history.FindLeaseHolder(time));
  }
  // A plan stays in force until its successor has reached the client.
  const std::vector<PlannedUplinks>& changes = speaker.history.uplink_changes;
  for (auto plan = changes.rbegin(); plan != changes.rend(); ++plan) {
    if (plan->send_time > capture_time) continue;
    mixer_ids_.insert(mixer_ids_.end(), plan->mixer_ids.begin(), plan->mixer_ids.end());
    if (plan->send_time + facts.GetHolderDelay(speaker, capture_time) < capture_time) break;
  }
}

void ObservedRoute::AddPath(std::span<const SiteId> sites) {
  if (sites.empty()) return;
  const Duration time = flight_times_.start;
  const InjectedNetwork& network = facts_.GetNetwork(time);
  delay_ = std::max(delay_, network.GetPathDelay(speaker_.route_end, sites, listener_.route_end));
  size_t city_index = speaker_.route_end.city_index;
  for (size_t index = 0; index < sites.size(); ++index) {
    const size_t next_city_index = network.GetCityIndex(sites[index]);
    links_.emplace_back(std::minmax(city_index, next_city_index));
    city_index = next_city_index;
    const bool is_holder = index + 1 == sites.size() ||
                           (index == 0 && sites[0] == facts_.FindHolderSite(speaker_, time));
    if (!is_holder) transit_sites_ |= ToSiteMask(sites[index]);
  }
  links_.emplace_back(std::minmax(city_index, listener_.route_end.city_index));
}

bool ObservedRoute::PassesMixer(NodeId node_id) const {
  const std::map<NodeId, SiteId>& sites = facts_.GetSetup().mixer_sites;
  const auto mixer = sites.find(node_id);
  return mixer != sites.end() && (std::ranges::count(mixer_ids_, node_id) > 0 ||
                                  (transit_sites_ & ToSiteMask(mixer->second)) != 0);
}

bool ObservedRoute::PassesTarget(const FiredFault& fault) const {
  if (fault.node_id != kNoNode) return PassesMixer(fault.node_id);
  const LatencyMatrix& matrix = *facts_.GetSetup().matrix;
  const std::pair<size_t, size_t> link =
      std::minmax({*matrix.FindCityIndex(fault.city), *matrix.FindCityIndex(fault.other_city)});
  return std::ranges::count(links_, link) > 0;
}

}  // namespace localemix
