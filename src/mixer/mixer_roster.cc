#include "mixer/mixer_roster.h"

#include <utility>

#include "mixer/rendezvous_hash.h"

namespace localemix {
namespace {

// An outage may take the leaders of etcd and of the controllers with it. Two elections and a
// warm-up then precede the next solve.
constexpr Duration kMaxPlacementLag = 6s;

const MixerEndpoint* PickByHash(std::span<const MixerEndpoint> mixers, PlayerId player_id,
                                NodeId excluded) {
  const MixerEndpoint* best = nullptr;
  uint64_t best_score = 0;
  for (const MixerEndpoint& mixer : mixers) {
    const uint64_t score = ComputeRendezvousScore(player_id, mixer.id);
    if (mixer.id == excluded || score < best_score) continue;
    best = &mixer;
    best_score = score;
  }
  return best;
}

}  // namespace

std::vector<NodeId> MixerRoster::UpdateMixers(TimePoint now, std::span<const Member> members,
                                              const PeerNetwork& network,
                                              const PeerCapacityTable& capacities) {
  SiteMixers available;
  SiteMixers draining;
  unreachable_ = {};
  failed_ids_.clear();
  std::vector<NodeId> reconnected;
  const SiteMask previous_sites = std::exchange(available_sites_, 0);
  for (const Member& member : members) {
    if (member.role != MemberRole::kMixer) continue;
    const MixerEndpoint endpoint{member.id, member.site, member.client_address};
    if (!network.IsReachable(member.id)) {
      unreachable_[ToInteger(member.site)].push_back(endpoint);
      if (network.GetStatus(member.id) == PeerStatus::kFailed) failed_ids_.push_back(member.id);
      continue;
    }
    if (member.state == MemberState::kDraining)
      draining[ToInteger(member.site)].push_back(endpoint);
    const uint32_t tag = network.GetSessionTag(member.id);
    const bool is_new_session = std::exchange(session_tags_[member.id], tag) != tag;
    if (is_new_session) reconnected.push_back(member.id);
    if (member.state != MemberState::kActive || capacities.IsDegraded(member.id)) continue;
    available[ToInteger(member.site)].push_back(endpoint);
    available_sites_ |= ToSiteMask(member.site);
    SiteOutage& outage = outages_[ToInteger(member.site)];
    if (outage.end < outage.start && !is_new_session &&
        (previous_sites & ToSiteMask(member.site)) == 0)
      last_outage_end_ = outage.end = now;
  }
  ForEachSiteIndex(previous_sites & ~available_sites_, [&](int index) { outages_[index] = {now}; });
  if (available != available_ || draining != draining_) {
    draining_ = std::move(draining);
    available_ = std::move(available);
    ++version_;
  }
  return reconnected;
}

std::optional<TimePoint> MixerRoster::FindRecentOutage(TimePoint now, SiteId site) const {
  const SiteOutage& outage = outages_[ToInteger(site)];
  return now < outage.end + kMaxPlacementLag ? std::optional(outage.start) : std::nullopt;
}

bool MixerRoster::HasRecentOutage(TimePoint now) const {
  return now < last_outage_end_ + kMaxPlacementLag;
}

const MixerEndpoint* MixerRoster::FindMixer(SiteId site, NodeId id) const {
  for (const MixerEndpoint& mixer : available_[ToInteger(site)]) {
    if (mixer.id == id) return &mixer;
  }
  return nullptr;
}

const MixerEndpoint* MixerRoster::PickMixer(SiteId site, PlayerId player_id,
                                            NodeId excluded) const {
  return PickByHash(available_[ToInteger(site)], player_id, excluded);
}

const MixerEndpoint* MixerRoster::PickDrainingMixer(SiteId site, PlayerId player_id) const {
  return PickByHash(draining_[ToInteger(site)], player_id, kNoNode);
}

const MixerEndpoint* MixerRoster::PickUnreachableMixer(SiteId site, PlayerId player_id) const {
  return PickByHash(unreachable_[ToInteger(site)], player_id, kNoNode);
}

}  // namespace localemix
