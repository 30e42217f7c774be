#pragma once

#include "base/time.h"

namespace localemix {

// A lease ends at most this long after the client has sent its grant. Every join waits that long,
// because an earlier start of the client may have just sent one (rule 5).
inline constexpr Duration kMaxLeaseDuration = 800ms;
// A client whose nearest mixer is farther than this is distant.
inline constexpr Duration kDistantRoundTrip = kMaxLeaseDuration / 4;
// A listener and its mixer each send a packet at least this often.
inline constexpr Duration kKeepaliveInterval = 40ms;
// Bounds how long a mixer lets the eviction of an older login spread before it emits to a new one.
inline constexpr Duration kMaxEvictionDelay = 1100ms;

// The longest that `duration` on a mixer's clock lasts on a client's: their rates differ by at
// most 1%.
constexpr Duration AddMaxDrift(Duration duration) { return duration + duration / 100 + 1us; }

// The longest lease, counted from its stamp, for a client whose lowest round trip to any mixer is
// `nearest_round_trip`. A lease must outlast the round trip, so a distant client adds the time for
// which the stamp has travelled. If its downlink takes less than half of the round trip, the next
// start's first grant is slower by the same amount (rule 12).
constexpr Duration GetLeaseLimit(Duration nearest_round_trip) {
  return kMaxLeaseDuration +
         (nearest_round_trip > kDistantRoundTrip ? nearest_round_trip * 49 / 100 : 0us);
}

}  // namespace localemix
