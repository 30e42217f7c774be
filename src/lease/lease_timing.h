#pragma once

#include "base/time.h"

namespace localemix {

// A lease must exceed the round trip by 85 ms, and every join waits for the longest one (rule 5).
inline constexpr Duration kMaxLeaseDuration = 800ms;
// A listener and its mixer each send a packet at least this often.
inline constexpr Duration kKeepaliveInterval = 40ms;
// Bounds how long a mixer lets the eviction of an older login spread before it emits to a new one.
inline constexpr Duration kMaxEvictionDelay = 1100ms;

// The longest that `duration` on a mixer's clock lasts on a client's: their rates differ by at
// most 1%.
constexpr Duration AddMaxDrift(Duration duration) { return duration + duration / 100 + 1us; }

}  // namespace localemix
