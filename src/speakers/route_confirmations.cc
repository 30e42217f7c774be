#include "speakers/route_confirmations.h"

#include <algorithm>

namespace localemix {
namespace {

// A route that has just become long gets no frequent confirmations yet, so its frames must last
// until the next one is mixed.
constexpr Duration kSparseAllowance = kFrameDuration * 3 / 2;
constexpr Duration kJitterPeriod = 200ms;
// A longer wait is a stall or a change of route.
constexpr Duration kMaxJitter = 5 * kFrameDuration;

}  // namespace

Duration RouteConfirmations::Route::RecordJitter(TimePoint time, Duration jitter) {
  if (time >= period_end) {
    max_jitters = {0us, time < period_end + kJitterPeriod ? max_jitters[0] : 0us};
    period_end = time + kJitterPeriod;
  }
  if (jitter <= kMaxJitter) max_jitters[0] = std::max(max_jitters[0], jitter);
  return std::ranges::max(max_jitters);
}

bool RouteConfirmations::Route::RecordFrame(uint32_t sequence) {
  if (const int32_t advance = SubtractSequences(sequence, newest_sequence); advance > 0) {
    received_frames <<= advance;
    newest_sequence = sequence;
  }
  const uint32_t index = newest_sequence - sequence;
  if (index >= received_frames.size() || received_frames[index]) return false;
  received_frames.set(index);
  return true;
}

void RouteConfirmations::AddFrame(TimePoint arrival, const VoiceFrame& frame) {
  const SiteId ingress_site = frame.path.empty() ? SiteId{} : frame.path[0];
  auto route = std::ranges::find(routes_, ingress_site, &Route::ingress_site);
  if (route == routes_.end())
    route =
        routes_.insert(route, {.ingress_site = ingress_site, .newest_sequence = frame.sequence});
  // A second copy has taken a slower path, and would hide a marker that is overdue on the first.
  if (!route->RecordFrame(frame.sequence)) return;
  const bool has_frequent_confirmations =
      !frame.path.empty() &&
      (frame.confirmed_sites & ToSiteMask(frame.path[frame.path.size() - 1])) != 0;
  // No confirmation has shown the route's jitter before a spurt's first frame.
  const Duration min_jitter = frame.spurt_index == 0 ? kFrameDuration / 2 : 0us;
  const Duration allowance = has_frequent_confirmations
                                 ? std::max(route->RecordJitter(arrival, 0us), min_jitter)
                                 : kSparseAllowance;
  route->confirmation_time =
      std::max(route->confirmation_time, arrival - frame.hold_time + allowance);
}

void RouteConfirmations::AddConfirmation(const VoiceFrame& marker) {
  for (Route& route : routes_) {
    if (marker.path.empty() || route.ingress_site != marker.path[0]) continue;
    // A teleport marker is not overdue while the route's jitter can explain its absence.
    const Duration jitter =
        route.RecordJitter(marker.capture_time, FromCompactDelay(marker.queue_time));
    route.confirmation_time = std::max(route.confirmation_time, marker.capture_time + jitter);
  }
}

ConfirmedRoutes RouteConfirmations::ListRoutes(Arena& arena) const {
  auto* routes = arena.Allocate<ConfirmedRoutes::Route>(routes_.size());
  for (size_t index = 0; index < routes_.size(); ++index)
    routes[index] = {routes_[index].ingress_site,
                     routes_[index].confirmation_time + kFrameDuration};
  return {{routes, routes_.size()}};
}

}  // namespace localemix
