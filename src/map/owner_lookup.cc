// The queries of LocaleMap that combine its placement with its membership.

#include "map/locale_map.h"

namespace localemix {
namespace {

bool HasActiveOwner(const LocaleMap& map, const Shard* shard) {
  const Member* owner = shard == nullptr ? nullptr : map.FindMember(shard->owner);
  return owner != nullptr && owner->state == MemberState::kActive && owner->site == shard->site;
}

}  // namespace

Assignment LocaleMap::FindAssignment(const ListenerKey& listener) const {
  const Shard* shard = placement_.FindShard(listener);
  if (!HasActiveOwner(*this, shard)) return {};
  return {.owner = shard->owner,
          .is_override = placement_.GetOverrides().FindRecord(listener.player_id) != nullptr};
}

NodeId LocaleMap::FindSiteMixer(const ListenerKey& listener, SiteId site) const {
  return FindSiteMixer(listener, site, [](NodeId) { return true; });
}

NodeId LocaleMap::FindSiteMixer(const ListenerKey& listener, SiteId site,
                                MixerFilter is_eligible) const {
  const Shard* shard = placement_.FindSiteShard(listener, site);
  if (HasActiveOwner(*this, shard) && is_eligible(shard->owner)) return shard->owner;
  return site_mixers_->FindMixer(GetLocaleId(listener.instance, listener.position, kTileLevel),
                                 site, is_eligible);
}

std::optional<SiteId> LocaleMap::FindStandbySite(PlayerId player_id, SiteDelays delays,
                                                 SiteId owner_site) const {
  delays.SetDelay(owner_site, kUnreachable);
  if (const StandbyPlan* plan = placement_.GetStandbyPlans().FindRecord(owner_site))
    delays = plan->ApplyPrices(player_id, delays);
  const SiteId site = delays.FindNearestSite();
  return delays.GetDelay(site) != kUnreachable ? std::optional(site) : std::nullopt;
}

}  // namespace localemix
