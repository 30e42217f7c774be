#pragma once

#include "base/time.h"

namespace localemix {

// A lease ends at most this long after the client has sent its grant. Every join waits that long,
// because an earlier start of the client may have just sent one (rule 5).
inline constexpr Duration kMaxLeaseDuration = 800ms;
// The same for a client whose round trip needs more. A join waits that long only if a mixer does
// not acknowledge the eviction of older logins (rule 12). With a satellite's round trip, that still
// fits in 2 s.
inline constexpr Duration kMaxExtendedLeaseDuration = 1150ms;
// A client whose nearest mixer is farther than this is distant.
inline constexpr Duration kDistantRoundTrip = kMaxLeaseDuration / 4;
// A listener and its mixer each send a packet at least this often, unless the client has asked for
// longer intervals.
inline constexpr Duration kKeepaliveInterval = 40ms;
inline constexpr Duration kMaxKeepaliveInterval = 240ms;

// The longest that `duration` on a mixer's clock lasts on a client's: their rates differ by at
// most 1%.
constexpr Duration AddMaxDrift(Duration duration) { return duration + duration / 100 + 1us; }

// This long after a client's start, no lease of an earlier start is left to evict.
inline constexpr Duration kMaxEvictionDelay = AddMaxDrift(kMaxExtendedLeaseDuration);

}  // namespace localemix
