#pragma once

#include "base/time.h"

namespace localemix {

inline constexpr Duration kMaxLeaseDuration = 900ms;
// A listener and its mixer each send a packet at least this often.
inline constexpr Duration kKeepaliveInterval = 40ms;
// How long a mixer lets the eviction of an older login spread before it emits to a new one.
inline constexpr Duration kEvictionDelay = 600ms;

// The longest that `duration` on a mixer's clock lasts on a client's: their rates differ by at
// most 1%.
constexpr Duration AddMaxDrift(Duration duration) { return duration + duration / 100 + 1us; }

}  // namespace localemix
