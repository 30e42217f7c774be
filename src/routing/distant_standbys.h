#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "base/rate_limiter.h"
#include "routing/interest_table.h"

namespace localemix {

// Subscribes for a distant player as soon as its lease holder fails, because that player's own
// request would arrive hundreds of milliseconds later. No peer learns of a standby before that, and
// the rate of these subscriptions is limited, so false suspicions cannot multiply the traffic.
class DistantStandbys {
 public:
  explicit DistantStandbys(InterestTable& interests) : interests_(interests) {}

  void UpdateStandby(PlayerIndex index, const VerifiedPose& pose, NodeId lease_holder);
  // Returns whether `index` was a standby. Leaves its subscription to the caller.
  bool EraseStandby(PlayerIndex index) { return standbys_.erase(index) > 0; }
  // `mixer` has become unreachable, or has restarted.
  void RecordFailure(NodeId mixer);
  // Starts and ends subscriptions.
  void Poll(TimePoint now);

 private:
  struct Standby {
    VerifiedPose pose;
    NodeId lease_holder{};
    std::optional<TimePoint> subscription_end;
  };

  InterestTable& interests_;
  absl::btree_map<PlayerIndex, Standby> standbys_;
  std::vector<NodeId> failed_mixers_;  // Since the last Poll.
  TimePoint next_end_ = kDistantFuture;
  RateLimiter limiter_{/*interval=*/500ms, /*burst_count=*/16};
};

}  // namespace localemix
