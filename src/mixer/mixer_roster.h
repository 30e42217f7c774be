#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "mixer/peer_capacities.h"
#include "peer/peer_network.h"
#include "protocol/control_messages.h"

namespace localemix {

// The mixers that this one may send clients to: active in the map, reachable and fit.
class MixerRoster {
 public:
  // Returns the mixers that are reachable in a new session, and so know no earlier message.
  std::vector<NodeId> UpdateMixers(TimePoint now, std::span<const Member> members,
                                   const PeerNetwork& network, const PeerCapacityTable& capacities);

  // Changes whenever the available or the draining mixers do.
  uint32_t GetVersion() const { return version_; }
  SiteMask GetAvailableSites() const { return available_sites_; }
  // When `site` became unavailable, if it has since resumed without a restart, so recently that the
  // map may not show it. A mixer sees its own pause or isolation as one of the other sites.
  std::optional<TimePoint> FindRecentOutage(TimePoint now, SiteId site) const;
  bool HasRecentOutage(TimePoint now) const;
  std::span<const MixerEndpoint> GetMixers(SiteId site) const {
    return available_[ToInteger(site)];
  }
  const MixerEndpoint* FindMixer(SiteId site, NodeId id) const;
  // Whether it has left even probes unanswered. One that is only unavailable may be back at once.
  bool HasFailed(NodeId id) const { return std::ranges::binary_search(failed_ids_, id); }
  // An available mixer of `site` other than `excluded`. Players spread evenly, and a player's
  // choice changes only when its own mixer leaves or a new one takes it.
  const MixerEndpoint* PickMixer(SiteId site, PlayerId player_id, NodeId excluded) const;
  // As PickMixer, among the reachable mixers that drain. Those admit only stranded clients.
  const MixerEndpoint* PickDrainingMixer(SiteId site, PlayerId player_id) const;
  // As PickMixer, among the mixers that do not answer this one.
  const MixerEndpoint* PickUnreachableMixer(SiteId site, PlayerId player_id) const;

 private:
  using SiteMixers = std::array<std::vector<MixerEndpoint>, kMaxSites>;

  struct SiteOutage {
    TimePoint start = kDistantPast;
    TimePoint end = kDistantPast;
  };

  SiteMixers available_;
  SiteMixers draining_;
  SiteMixers unreachable_;
  std::vector<NodeId> failed_ids_;             // Sorted.
  std::array<SiteOutage, kMaxSites> outages_;  // The latest of each site.
  TimePoint last_outage_end_ = kDistantPast;
  absl::flat_hash_map<NodeId, uint32_t> session_tags_;
  SiteMask available_sites_ = 0;
  uint32_t version_ = 0;
};

}  // namespace localemix
