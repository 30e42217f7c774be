#include "mixing/route_confirmations.h"

#include <algorithm>

#include "mixing/jitter_buffer.h"

namespace localemix {
namespace {

// A route that has just become long gets no frequent confirmations yet, so its frames must last
// until the next one is mixed.
constexpr Duration kSparseAllowance = kFrameDuration * 3 / 2;

}  // namespace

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
  const Duration allowance = has_frequent_confirmations ? 0us : kSparseAllowance;
  route->confirmation_time =
      std::max(route->confirmation_time, arrival - frame.hold_time + allowance);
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
