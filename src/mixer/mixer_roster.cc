#include "mixer/mixer_roster.h"

#include <utility>

#include "base/random.h"

namespace localemix {

std::vector<NodeId> MixerRoster::UpdateMixers(std::span<const Member> members,
                                              const PeerNetwork& network,
                                              const PeerCapacityTable& capacities) {
  SiteMixers available;
  std::vector<NodeId> reconnected;
  available_sites_ = 0;
  for (const Member& member : members) {
    if (member.role != MemberRole::kMixer || !network.IsReachable(member.id)) continue;
    const uint32_t tag = network.GetSessionTag(member.id);
    if (std::exchange(session_tags_[member.id], tag) != tag) reconnected.push_back(member.id);
    if (member.state != MemberState::kActive || capacities.IsUnfit(member.id)) continue;
    available[ToInteger(member.site)].push_back({member.id, member.site, member.client_address});
    available_sites_ |= ToSiteMask(member.site);
  }
  if (available != available_) {
    available_ = std::move(available);
    ++version_;
  }
  return reconnected;
}

const MixerEndpoint* MixerRoster::FindMixer(SiteId site, NodeId id) const {
  for (const MixerEndpoint& mixer : available_[ToInteger(site)]) {
    if (mixer.id == id) return &mixer;
  }
  return nullptr;
}

const MixerEndpoint* MixerRoster::PickMixer(SiteId site, PlayerId player_id,
                                            NodeId excluded) const {
  const MixerEndpoint* best = nullptr;
  uint64_t best_score = 0;
  for (const MixerEndpoint& mixer : available_[ToInteger(site)]) {
    const uint64_t score = HashInteger(HashInteger(ToInteger(player_id)) + ToInteger(mixer.id));
    if (mixer.id == excluded || score < best_score) continue;
    best = &mixer;
    best_score = score;
  }
  return best;
}

}  // namespace localemix
