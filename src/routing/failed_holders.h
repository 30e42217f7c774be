#pragma once

#include "lease/lease_timing.h"
#include "routing/subscriber_table.h"

namespace localemix {

// The lease holders whose listeners may be failing over, so that their dormant subscriptions apply.
// A mixer that has restarted is reachable, but has lost its leases.
class FailedHolders {
 public:
  explicit FailedHolders(const NodeSet& unreachable) : unreachable_(unreachable) {}

  // Call after `mixer` has entered or left `unreachable`.
  void UpdateMixer(NodeId mixer) {
    if (HasFailed(mixer)) {
      mixers_.insert(mixer);
    } else {
      mixers_.erase(mixer);
    }
  }

  void EndSession(NodeId mixer) {
    failover_ends_[mixer] = kDistantFuture;
    mixers_.insert(mixer);
  }

  // Call periodically. A failover lasts until the lease has expired and the standby's active
  // subscription has arrived.
  void ExpireFailovers(TimePoint now) {
    for (auto& [mixer, end] : failover_ends_)
      end = std::min(end, now + kMaxLeaseDuration + kMaxSubscriptionDelay);
    absl::erase_if(failover_ends_, [now](const auto& entry) { return entry.second <= now; });
    absl::erase_if(mixers_, [this](NodeId mixer) { return !HasFailed(mixer); });
  }

  const NodeSet& GetMixers() const { return mixers_; }

 private:
  bool HasFailed(NodeId mixer) const {
    return unreachable_.contains(mixer) || failover_ends_.contains(mixer);
  }

  const NodeSet& unreachable_;
  absl::flat_hash_map<NodeId, TimePoint> failover_ends_;  // After the end of a session.
  NodeSet mixers_;
};

}  // namespace localemix
