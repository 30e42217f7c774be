#include "client/failover/spurt_routes.h"

#include <algorithm>
#include <utility>

#include "client/client_timing.h"

namespace localemix {

void SpurtRoutes::DeferNewUplinks(uint8_t spurt_index, VoiceTargets& targets) {
  if (spurt_index == 0) {
    first_frame_sites_ = 0;
    first_frame_round_trip_ = targets.empty() ? 0us : targets[0].link->GetRoundTrip();
  }
  for (const VoiceTarget& target : std::exchange(targets, {})) {
    const SiteMask site = ToSiteMask(target.link->GetMixer().site);
    if (spurt_index == 0) first_frame_sites_ |= site;
    const Duration extra_round_trip =
        std::max(first_frame_round_trip_ - target.link->GetRoundTrip(), 0us);
    // A delay at the holder itself lengthens the way there and the way on.
    const Duration max_saving =
        std::max((extra_round_trip + kClientTiming.max_backbone_round_trip) / 2,
                 first_frame_round_trip_ + 2 * kFrameDuration);
    if (target.destinations == kAllSites || (first_frame_sites_ & site) != 0 ||
        spurt_index * kFrameDuration >= max_saving)
      targets.push_back(target);
  }
}

void SpurtRoutes::ExtendTargets(TimePoint now, SiteId holder_site, VoiceTargets& targets) {
  frame_time_ = now;
  for (const VoiceTarget& target : targets) {
    const Route planned{target.link->GetConnectionId(), target.destinations,
                        now + kClientTiming.route_retention_time};
    std::erase_if(routes_, [&](const Route& route) {
      return route.expiry_time <= now || (route.connection_id == planned.connection_id &&
                                          (route.destinations & ~planned.destinations) == 0);
    });
    routes_.push_back(planned);
  }
  for (const Route& route : routes_) {
    MixerLink* link = links_.FindLink(route.connection_id);
    if (link == nullptr || !link->IsResponsive(now) || link->IsOverloaded()) continue;
    // kAllSites would make the mixer account for the frame as the lease holder does.
    const SiteMask destinations = route.destinations & ~ToSiteMask(holder_site);
    const auto same_site = std::ranges::find_if(targets, [&](const VoiceTarget& target) {
      return target.link->GetMixer().site == link->GetMixer().site;
    });
    if (same_site != targets.end()) {
      same_site->destinations |= destinations;
    } else if (!targets.full()) {
      targets.push_back({link, destinations});
    }
  }
}

void SpurtRoutes::RequestRoles(TimePoint now) {
  if (now > frame_time_ + kClientTiming.linger_time) ClearRoutes();
  for (const Route& route : routes_) {
    if (const MixerLink* link = links_.FindLink(route.connection_id))
      links_.RequestRole(*link, AttachmentRole::kIngress);
  }
}

}  // namespace localemix
