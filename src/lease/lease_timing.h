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

}  // namespace localemix
