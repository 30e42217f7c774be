#pragma once

#include <cstring>

#include "base/random.h"
#include "map/locale_map.h"
#include "mixer/delay_surplus.h"
#include "mixer/ingress_selector.h"
#include "mixer/mixer_config.h"
#include "mixer/mixer_roster.h"
#include "mixer/mixer_status.h"
#include "mixer/region.h"
#include "protocol/handshake.h"
#include "routing/subscription_snapshot.h"

namespace localemix {

// MixerControl publishes its view, and each core its counters, at least this often.
inline constexpr Duration kStatusInterval = 100ms;

// What MixerControl knows of the cluster. Each core reads its own copy.
struct MixerView {
  uint64_t version = 0;
  MixerState state;
  Member self;    // As the map last listed this mixer. Valid once `state.is_serving`.
  LocaleMap map;  // Of `state.epoch`.
  // No newer epoch is known, and every peer packet that cites an older one has left.
  bool is_map_citable = false;
  KeyRing token_keys;
  KeyRing peer_keys;

  TimePoint drain_start = kDistantFuture;
  OverloadLevel advertised_level = OverloadLevel::kNormal;  // See OverloadController.
  std::vector<CoreRegion> full_crowd_regions;               // Sorted. See CrowdCensus.
  uint64_t listener_count = 0;                              // These two are of all cores.
  uint64_t standby_count = 0;

  bool is_isolation_suspected = false;   // Also true while `state.is_isolated`.
  SiteMask partition_sites = 0;          // See PeerNetwork::GetPartitionSites.
  std::vector<NodeId> partition_mixers;  // The reachable mixers of those sites.
  SiteDelays site_delays;                // From this site.
  DelaySurplus delay_surplus;
  IngressSelector ingress_selector;
  MixerRoster roster;
  PeerCapacityTable peer_capacities;
  UnixTime peer_wall_time{};    // The median that the reachable mixers have last advertised.
  size_t site_mixer_count = 1;  // The mixers that fail together with this one, itself included.
  std::shared_ptr<const SubscriptionSnapshot> subscriptions;

  MapCitation CiteMap(TimePoint now) const { return {map.GetEpoch(), map.GetDigest(), now}; }
  // The reply that refuses nothing and attaches nobody.
  HelloReply MakeHelloReply(const Hello& hello, TimePoint arrival, TimePoint stamp) const {
    return {.client_time = hello.client_time,
            .hold_time = stamp - arrival,
            .stamp = stamp,
            .mixer_id = self.id,
            .site = self.site,
            .partition_sites = partition_sites,
            .epoch = map.GetEpoch(),
            .overload_level = state.overload_level};
  }
  float GetHearingRange() const { return map.GetWorldSettings().hearing_range; }
  // Whether nobody may hear the speaker, whose ticket was issued at `issued_at`.
  bool IsSanctioned(PlayerId speaker_id, UnixTime issued_at) const {
    const Sanction sanction = map.GetSanction(speaker_id);
    return sanction.is_muted || sanction.is_banned ||
           (sanction.kicked_at != UnixTime{} && issued_at < map.GetRevocationTime(speaker_id));
  }
  // Whether a listener at `position` would exceed `state.crowd_capacity`.
  bool IsCrowdFull(InstanceId instance, Vector3 position) const {
    return std::ranges::binary_search(full_crowd_regions, LocateRegion(instance, position));
  }
  // A busy mixer cannot afford a listener outside its shards: in a crowd, one listener brings it
  // thousands of voices.
  bool IsBusy() const { return state.utilization > 0.5F; }

  // Unlike the outputs of `random`, which reveal its state, this is unpredictable to clients.
  uint64_t DrawSecret(Random& random) const {
    const Key key = DeriveKey(peer_keys.keys.at(0).secret, Serialize(random()));
    uint64_t secret = 0;
    std::memcpy(&secret, key.data(), sizeof(secret));
    return secret;
  }
};

}  // namespace localemix
