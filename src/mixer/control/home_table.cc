#include "mixer/control/home_table.h"

#include <algorithm>
#include <bit>

#include "mixer/rendezvous_hash.h"

namespace localemix {
namespace {

constexpr size_t kMinHomeCount = 3;

}  // namespace

void HomeTable::SetMembers(std::span<const Member> members) {
  *this = {};
  for (const Member& member : members) {
    if (member.role != MemberRole::kMixer) continue;
    mixers_[ToInteger(member.site)].push_back(member.id);
    sites_ |= ToSiteMask(member.site);
    digest_ += HashInteger(HashInteger(ToInteger(member.id)) + ToInteger(member.site));
  }
  const size_t site_count = std::max(std::popcount(sites_), 1);
  site_home_count_ = (kMinHomeCount + site_count - 1) / site_count;
}

HomeTable::Homes HomeTable::ListHomes(PlayerId player_id) const {
  Homes homes;
  ForEachSiteIndex(
      sites_, [&](int index) { AppendSiteHomes(player_id, static_cast<SiteId>(index), homes); });
  return homes;
}

HomeTable::Homes HomeTable::ListSiteHomes(PlayerId player_id, SiteId site) const {
  Homes homes;
  AppendSiteHomes(player_id, site, homes);
  return homes;
}

bool HomeTable::IsHome(PlayerId player_id, const Member& mixer) const {
  return std::ranges::count(ListSiteHomes(player_id, mixer.site), mixer.id, &Home::id) > 0;
}

void HomeTable::AppendSiteHomes(PlayerId player_id, SiteId site, Homes& homes) const {
  const std::span<const NodeId> mixers = GetSiteMixers(site);
  uint64_t max_score = UINT64_MAX;
  for (size_t rank = 0; rank < std::min(site_home_count_, mixers.size()); ++rank) {
    uint64_t best_score = 0;
    NodeId best_id{};
    for (const NodeId id : mixers) {
      const uint64_t score = ComputeRendezvousScore(player_id, id);
      if (score < best_score || score > max_score) continue;
      best_score = score;
      best_id = id;
    }
    homes.push_back({best_id, site});
    max_score = best_score - 1;
  }
}

}  // namespace localemix
