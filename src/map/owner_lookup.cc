// The queries of LocaleMap that combine its placement with its membership.

#include "map/locale_map.h"

namespace localemix {

Assignment LocaleMap::FindAssignment(const ListenerKey& listener) const {
  const Ownership* ownership = placement_.FindOwnership(listener);
  const Member* owner = ownership == nullptr ? nullptr : FindMember(ownership->owner);
  if (owner == nullptr || owner->state != MemberState::kActive) return {};
  return {.owner = owner->id, .is_override = placement_.FindOverride(listener) != nullptr};
}

NodeId LocaleMap::FindSiteMixer(const ListenerKey& listener, SiteId site) const {
  return site_mixers_.FindMixer(listener, site);
}

std::optional<SiteId> LocaleMap::FindStandbySite(const ListenerKey& listener,
                                                 SiteId owner_site) const {
  const Ownership* ownership = placement_.FindOwnership(listener);
  if (ownership == nullptr) return std::nullopt;
  for (const SiteId site : ownership->standby_sites) {
    if (site != owner_site) return site;
  }
  return std::nullopt;
}

}  // namespace localemix
