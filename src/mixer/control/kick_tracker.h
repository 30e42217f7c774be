#pragma once

#include <absl/container/btree_map.h>

#include "map/locale_map.h"
#include "peer/peer_network.h"
#include "protocol/token.h"

namespace localemix {

// Decides which tokens a kick refuses, without comparing the backend's clock with a server's: those
// that some mixer had seen before the kick's epoch, and the player's earlier ones. It reports its
// own findings to the leader until the map includes them, so that every other mixer refuses them
// too.
class KickTracker {
 public:
  KickTracker(const LocaleMap& map, PeerNetwork& network) : map_(map), network_(network) {}

  // Call for every authentic ticket that arrives or is renewed. `epoch` is the highest seen.
  void ObserveToken(UnixTime now, Epoch epoch, const Identity& identity);
  // Call after the map has changed, and before IsKicked.
  void ApplyNewKicks();
  bool IsKicked(const Identity& identity) const;
  // Call from every Poll.
  void SendReports(TimePoint now);

 private:
  // A player's newest token.
  struct ObservedToken {
    UnixTime issued_at{};
    UnixTime expires_at{};  // Of all the player's tokens.
    Epoch arrival_epoch{};
    UnixTime arrival_time{};
  };

  void ApplyKick(const KickRecord& kick);
  void EraseExpiredTokens(UnixTime now);

  const LocaleMap& map_;
  PeerNetwork& network_;
  absl::btree_map<PlayerId, ObservedToken> tokens_;  // A tree, because it grows without a rehash.
  PlayerId expiry_cursor_{};
  RecordTable<KickRecord> applied_kicks_;
  absl::btree_map<PlayerId, KickRecord> uncommitted_kicks_;
  TimePoint report_time_ = kDistantPast;
};

}  // namespace localemix
