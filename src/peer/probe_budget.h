#pragma once

#include "base/rate_limiter.h"

namespace localemix {

// Limits the heartbeats that all links of one server send ahead of their regular intervals. The
// burst covers a failure and its recovery. In a saturated network, paths fail and recover again and
// again, and unlimited probes would keep it saturated.
class ProbeBudget {
 public:
  void SetPeerCount(size_t peer_count) {
    probes_.SetBurstCount(kMinBurstCount + kBurstCountPerPeer * static_cast<int>(peer_count));
    replies_.SetBurstCount(kMinBurstCount + kBurstCountPerPeer * static_cast<int>(peer_count));
  }

  // For a heartbeat on a path that continues not to work.
  [[nodiscard]] bool AdmitProbe(TimePoint now) { return probes_.AdmitEvent(now); }
  // For one that answers a change. So an outage of any length leaves tokens for the recovery.
  [[nodiscard]] bool AdmitReply(TimePoint now) { return replies_.AdmitEvent(now); }

 private:
  static constexpr Duration kRefillInterval = 20ms;
  static constexpr int kMinBurstCount = 256;
  static constexpr int kBurstCountPerPeer = 6;

  RateLimiter probes_{kRefillInterval, kMinBurstCount};
  RateLimiter replies_{kRefillInterval, kMinBurstCount};
};

}  // namespace localemix
