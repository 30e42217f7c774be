#pragma once

// The bounds on the work that one client causes, whatever it observes. See docs/client-budget.md.

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace localemix {

// The lease holder, its standby, a successor and two second uplinks.
inline constexpr size_t kMaxClientLinks = 5;
// A standby or second uplink without voice sends one packet in this interval.
inline constexpr Duration kIdleLinkInterval = 1s;
// The IPv6 and UDP headers, which count against the limits in bytes.
inline constexpr size_t kDatagramHeaderSize = 48;

struct RateLimit {
  int64_t rate = 0;  // Per second.
  int64_t burst = 0;

  // The most that passes in any interval of `duration`.
  constexpr int64_t GetMaxCount(Duration duration) const {
    return burst + rate * duration / Duration{1s};
  }
};

struct ClientLimits {
  // All packets. The rate fits three copies of each voice frame and one repeat of each copy.
  RateLimit packets{320, 200};
  RateLimit bytes{100'000, 64'000};
  // Those of the packets that failures and joins cause: handshakes, probes and polls. The burst
  // fits a join and a double failure.
  RateLimit recovery_packets{20, 160};
};

inline constexpr ClientLimits kClientLimits;

// The bandwidth that a player needs in each direction, in bytes per second.
inline constexpr int64_t kMinAccessByteRate = 128'000 / 8;

}  // namespace localemix
