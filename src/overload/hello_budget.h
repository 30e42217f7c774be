#pragma once

#include "base/rate_limiter.h"
#include "protocol/handshake.h"

namespace localemix {

// A queue or a burst may end at any time, and the client may soon need the mixer for a failover.
inline constexpr Duration kLoadRetryDelay = 500ms;

// A backlogged mixer takes only the clients that have found no other.
constexpr bool IsRefusedForBacklog(const Hello& hello, OverloadLevel level) {
  return level >= OverloadLevel::kBacklogged && !hello.is_stranded;
}

// Limits the Hellos that a core or the control opens while it is late, so that they cannot displace
// the packets of peers and of attached clients. Those of a player without a mixer have a budget of
// their own. Clients repeat what it drops.
class HelloBudget {
 public:
  // Each budget admits one late Hello in `interval`.
  explicit HelloBudget(Duration interval)
      : urgent_(interval, kBurstCount), ordinary_(interval, kBurstCount) {}

  [[nodiscard]] bool AdmitHello(TimePoint now, TimePoint arrival, HelloKind kind) {
    return now - arrival <= kMaxTimelyWait || (IsUrgent(kind) && urgent_.AdmitEvent(now)) ||
           ordinary_.AdmitEvent(now);
  }

 private:
  static constexpr Duration kMaxTimelyWait = 10ms;
  static constexpr int kBurstCount = 400;

  static bool IsUrgent(HelloKind kind) {
    return kind == HelloKind::kFailover || kind == HelloKind::kSearchProbe ||
           kind == HelloKind::kEvictionProbe;
  }

  RateLimiter urgent_;
  RateLimiter ordinary_;
};

}  // namespace localemix
