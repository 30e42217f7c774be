#pragma once

#include <vector>

#include "map/map_follower.h"

namespace localemix {

struct PendingJoin {
  ConnectionId connection_id{};
  TimePoint earliest_time{};  // Of its first emission, once every mixer has acknowledged it.
};

// Finds the joins whose login every other mixer has acknowledged. A mixer evicts older logins
// before it acknowledges, so those joins need not wait for an extended lease (rule 12).
class EvictionTracker {
 public:
  EvictionTracker(const PeerNetwork& network, const MapFollower& follower)
      : network_(network), follower_(follower) {}

  // Call directly after the logins of `joins` were sent to every mixer on PeerChannel::kLogin.
  void TrackJoins(TimePoint now, std::vector<PendingJoin> joins);
  std::vector<PendingJoin> TakeAcknowledgedJoins(TimePoint now);

 private:
  struct Recipient {
    NodeId id{};
    uint32_t session_tag = 0;
  };
  struct Batch {
    std::vector<PendingJoin> joins;
    TimePoint expiry_time{};  // When the joins emit in any case.
    uint64_t message_count = 0;
    Digest members_digest = 0;
    std::vector<Recipient> pending_recipients;
  };

  bool HasAcknowledged(const Recipient& recipient, const Batch& batch) const;

  const PeerNetwork& network_;
  const MapFollower& follower_;
  std::vector<Batch> batches_;
};

}  // namespace localemix
