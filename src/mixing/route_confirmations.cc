#include "mixing/route_confirmations.h"

#include <algorithm>

#include "mixing/jitter_buffer.h"

namespace localemix {

void RouteConfirmations::AddFrame(TimePoint arrival, const VoiceFrame& frame) {
  const SiteId ingress_site = frame.path.empty() ? SiteId{} : frame.path[0];
  auto route = std::ranges::find(routes_, ingress_site, &Route::ingress_site);
  if (route == routes_.end()) route = routes_.insert(route, {ingress_site, frame.sequence});
  const bool is_newest = SubtractSequences(frame.sequence, route->newest_sequence) >= 0;
  const bool is_confirmation =
      !frame.path.empty() &&
      (frame.confirmed_sites & ToSiteMask(frame.path[frame.path.size() - 1])) != 0;
  TimePoint& time = route->confirmation_time;
  if (is_newest) {
    route->newest_sequence = frame.sequence;
    if (!is_confirmation) time = frame.hold_time > kFrameDuration ? kDistantPast : kDistantFuture;
    if (is_confirmation && time == kDistantFuture) time = kDistantPast;
  }
  if (is_confirmation) time = std::max(time, arrival - frame.hold_time);
}

void RouteConfirmations::AddConfirmation(const VoiceFrame& marker) {
  for (Route& route : routes_) {
    if (!marker.path.empty() && route.ingress_site == marker.path[0])
      route.confirmation_time = std::max(route.confirmation_time, marker.capture_time);
  }
}

bool RouteConfirmations::IsConfirmed(uint32_t path, TimePoint now) const {
  const auto route = std::ranges::find(routes_, GetIngressSite(path), &Route::ingress_site);
  return route != routes_.end() && now - kFrameDuration <= route->confirmation_time;
}

}  // namespace localemix
