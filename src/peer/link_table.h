#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <queue>
#include <vector>

#include "base/random.h"
#include "peer/peer_link.h"

namespace localemix {

// Owns a server's links, and polls only those that have work or whose timer is due.
class LinkTable {
 public:
  LinkTable(uint64_t seed, const MemberDirectory& directory, PeerTransport& transport,
            LinkOutput& output);

  // Does nothing if the link exists.
  void AddLink(NodeId peer);
  // Returns the link, or null, and has the next PollLinks poll it.
  PeerLink* ActivateLink(NodeId peer);
  // A change through the result takes effect only when the link is next polled.
  PeerLink* FindLink(NodeId peer) const;
  PeerStatus GetStatus(NodeId node) const;
  std::vector<NodeId> ListReachablePeers() const;
  Duration FindSharedQueueDelay() const;  // See PeerNetwork.

  // The local process did not run for `duration`.
  void DiscountStall(TimePoint now, Duration duration);
  // Replaces the expired links of members, and removes those of other peers.
  void PollLinks(TimePoint now);
  TimePoint GetNextTimer() const { return timers_.empty() ? kDistantFuture : timers_.top().first; }

 private:
  struct Entry {
    std::unique_ptr<PeerLink> link;
    TimePoint timer = kDistantFuture;  // Elements of `timers_` with another time are stale.
    bool is_active = false;
  };
  using Timer = std::pair<TimePoint, NodeId>;

  std::unique_ptr<PeerLink> MakeLink(NodeId peer, PeerStatus status);
  void PrepareLink(TimePoint now, NodeId peer);
  void SendPackets(TimePoint now, NodeId peer);
  void ExpireLink(NodeId peer);

  Random random_;
  const MemberDirectory& directory_;
  PeerTransport& transport_;
  LinkOutput& output_;
  ProbeBudget probe_budget_;
  absl::flat_hash_map<NodeId, Entry> entries_;
  std::vector<NodeId> active_peers_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
};

}  // namespace localemix
