#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/expiring_map.h"
#include "map/map_follower.h"
#include "mixer/mixer_config.h"
#include "peer/peer_network.h"
#include "protocol/token.h"

namespace localemix {

// Decides which tokens a kick refuses, without comparing the backend's clock with a server's: those
// that some mixer had seen before the kick's epoch and time, and the player's earlier ones. It
// reports its own findings to the leader until the map includes them, so that every other mixer
// refuses them too.
//
// Only a token whose issue time is ahead of the servers' clocks depends on that. Mixers send those
// to the player's homes and to restarted peers, and keep them in `store`.
class KickTracker {
 public:
  KickTracker(const MixerClock& clock, const MapFollower& follower, PeerNetwork& network,
              RecordStore& store);

  // Call for every authentic ticket that arrives or is renewed. `epoch` is the highest seen.
  void ObserveToken(Epoch epoch, const Identity& identity);
  // Call for a join, after ObserveToken.
  void ShareToken(PlayerId player_id, std::span<const NodeId> home_ids);
  // Call after the map has changed, and before IsKicked.
  void ApplyNewKicks();
  bool IsKicked(const Identity& identity) const;
  // Call when a session with the mixer `peer` starts.
  void SendPostdatedTokens(NodeId peer);
  // Call from every Poll.
  void SendReports();

 private:
  // A player's newest token. It is stored on disk, so a change of its fields needs a migration.
  struct ObservedToken {
    PlayerId player_id{};
    UnixTime issued_at{};
    UnixTime expires_at{};  // Of all the player's tokens.
    Epoch arrival_epoch{};
    UnixTime arrival_time{};                 // On the leader's clock.
    std::optional<TimePoint> local_arrival;  // If this run of this mixer has seen it. Not sent.
    LOCALEMIX_FIELDS(player_id, issued_at, expires_at, arrival_epoch, arrival_time)
  };

  void StoreToken(const ObservedToken& token);
  void EraseOldRecentTokens();
  void ReceiveTokens(ByteView message);
  void ApplyKick(const KickRecord& kick);
  UnixTime EstimateLeaderTime(TimePoint time) const;

  const MixerClock& clock_;
  const MapFollower& follower_;
  const LocaleMap& map_;
  PeerNetwork& network_;
  RecordStore& store_;
  ExpiringMap<PlayerId, ObservedToken> tokens_;
  // The issue times that may be later than a kick's, with their players. Some have been replaced.
  absl::btree_set<std::pair<UnixTime, PlayerId>> recent_tokens_;
  absl::btree_map<NodeId, std::vector<ObservedToken>> unsent_tokens_;
  RecordTable<KickRecord> applied_kicks_;
  absl::btree_map<PlayerId, KickRecord> uncommitted_kicks_;
  TimePoint report_time_ = kDistantPast;
  TimePoint token_send_time_ = kDistantPast;
};

}  // namespace localemix
