#pragma once

#include "peer/path_monitor.h"

namespace localemix {

// How a link carries the bundled channels. See IsBundledChannel.
struct BundlingPolicy {
  // These pass on the records of the two StreamRoutes. kNoNode stands for the link itself.
  NodeId gateway = kNoNode;            // In the peer's site.
  NodeId alternate_gateway = kNoNode;  // In the local site.
  Duration pacing_interval = 1ms;      // Of the link's packets that hold only paced records.
  Duration max_added_delay{};          // What pacing and the gateways add to a round trip.
  Duration deferral_interval = 1ms;    // Of the link's packets that hold only deferred records.
  bool operator==(const BundlingPolicy&) const = default;
};

// How one server treats its link to one peer.
struct LinkPolicy {
  Duration heartbeat_interval = kNoHeartbeats;
  Duration heartbeat_grid = kHeartbeatGrid;
  bool is_monitored = false;  // This server reports the peer's health to the rest of its site.
  NodeId relay = kNoNode;     // Used while the direct path does not work.
  bool prefers_relay = false;
  Duration relayed_heartbeat_interval = kNoHeartbeats;
  BundlingPolicy bundling;
  bool has_failed_relay = false;  // The best relay has failed since the direct path last worked.
  bool operator==(const LinkPolicy&) const = default;
};

// A link's direct and relayed paths: which of them carries messages, and the peer's status.
class LinkHealth {
 public:
  explicit LinkHealth(PeerStatus status) : status_(status) {}

  void SetPolicy(const LinkPolicy& policy);
  // The paths share their packet numbers. See TransitFloor.
  void CountPacket(int64_t distance) {
    direct_.CountPacket(distance);
    relayed_.CountPacket(distance);
  }
  // Forgets the measurements of a session that has ended.
  void ResetPaths();
  // `relay` is kNoNode for the direct path, here and below.
  void ReceiveState(TimePoint arrival, NodeId relay, const PathState& state);
  void ApplyHealthReport(TimePoint arrival, bool is_responding);
  void DiscountStall(TimePoint now, Duration duration);
  void UpdateStatus(TimePoint now, ProbeBudget& budget);

  const LinkPolicy& GetPolicy() const { return policy_; }
  PeerStatus GetStatus() const { return status_; }
  // True once the peer has been unreachable for so long that the session's state is dropped.
  bool HasExpired(TimePoint now) const;
  bool HasRecentPacket(TimePoint now) const {
    return direct_.HasRecentPacket(now) || relayed_.HasRecentPacket(now);
  }
  TimePoint GetNextEvent() const;

  PathMonitor& GetPath(NodeId relay) { return relay == kNoNode ? direct_ : relayed_; }
  const PathMonitor& GetPath(NodeId relay) const { return relay == kNoNode ? direct_ : relayed_; }
  const PathMonitor& GetDirectPath() const { return direct_; }
  // This server's choice or, if it has none, the last one that either end used.
  NodeId GetRelay() const { return relay_; }
  // The path for messages.
  NodeId SelectRelay() const;
  // The two directions may use different relays, so the direct path's offset is preferred.
  const ClockSync& GetOffsetClock() const;

 private:
  TimePoint GetFailureTime() const;
  TimePoint GetExpiryTime() const;

  LinkPolicy policy_;
  PathMonitor direct_;
  PathMonitor relayed_;
  NodeId relay_ = kNoNode;
  PeerStatus status_;
  TimePoint unreachable_since_ = kDistantFuture;
  TimePoint stall_end_ = kDistantPast;
  Duration stall_duration_{};  // Of the local stalls that no packet of the peer has followed.
};

}  // namespace localemix
