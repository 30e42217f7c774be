#include "client/failover/voice_router.h"

#include <algorithm>

namespace localemix {

VoiceTargets VoiceRouter::SelectTargets(TimePoint now, uint8_t spurt_index, const LinkRoles& roles,
                                        const AttachmentPlan& plan) {
  voice_time_ = now;
  VoiceTargets targets;
  const auto add_target = [&](MixerLink* link, SiteMask destinations) {
    const auto is_same = [&](const VoiceTarget& target) { return target.link == link; };
    if (link == nullptr || !link->IsAttached() || targets.size() == kMaxPlannedTargets) return;
    if (std::none_of(targets.begin(), targets.end(), is_same))
      targets.push_back({link, destinations});
  };
  add_target(roles.holder, kAllSites);
  if (roles.is_holder_suspect || roles.is_searching || plan.evacuation != Evacuation::kNone)
    add_target(roles.standby, kAllSites);
  if (!targets.empty()) {
    const bool prefers_standby =
        (roles.is_holder_suspect || plan.evacuation != Evacuation::kNone) &&
        targets[targets.size() - 1].link == roles.standby &&
        !session_.scheduler.HasStandingQueue(now) && roles.standby->GetOverdueTime(now) < 0us;
    (prefers_standby ? targets[targets.size() - 1] : targets[0]).packet_class =
        PacketClass::kEssential;
  }
  // Until the new holder has planned the uplinks, the old holder may be the best ingress.
  if (plan.fencing_token != roles.holder_token) add_target(roles.predecessor, kAllSites);
  SiteMask unserved_sites = 0;
  for (const SecondUplink& uplink : plan.second_uplinks) {
    MixerLink* link = links_.FindIngressLink(now, uplink.mixer);
    if (link == nullptr) unserved_sites |= uplink.destinations;
    if (link != nullptr && !link->IsOverloaded()) add_target(link, uplink.destinations);
  }
  // The old holder also replaces an uplink that is still attaching, whose first frames would
  // otherwise overtake those that passed only the new holder.
  if (unserved_sites != 0) add_target(roles.predecessor, unserved_sites);
  // So would the frames of a much nearer successor, from the release on.
  if (roles.successor != nullptr && !targets.empty() &&
      roles.successor->GetRoundTrip() + 2 * kFrameDuration < targets[0].link->GetRoundTrip())
    add_target(roles.successor, kAllSites & ~ToSiteMask(targets[0].link->GetMixer().site));
  spurt_routes_.DeferNewUplinks(spurt_index, targets);
  // Further copies would add to the load that may have caused a failure. During an evacuation the
  // speaker is audible, so a change of standby must not interrupt a route.
  const bool is_failing = plan.evacuation == Evacuation::kNone && roles.is_holder_suspect;
  if (spurt_index == 0 || is_failing) spurt_routes_.ClearRoutes();
  if (roles.holder != nullptr)
    spurt_routes_.ExtendTargets(now, roles.holder->GetMixer().site, targets);
  return targets;
}

}  // namespace localemix
