#pragma once

// How far a speed limit lets a player move. Distances are in metres.

#include <algorithm>

#include "base/time.h"

namespace localemix {

// Between the wall clocks of two mixers, or of a mixer and the backend.
inline constexpr Duration kMaxWallClockSkew = 5s;
// Covers rounding and clock drift for a player who moves at exactly the limit.
inline constexpr float kSpeedTolerance = 1.05F;

// 0 if `duration` is negative.
inline float ComputeAllowedDistance(float max_speed, Duration duration) {
  return kSpeedTolerance * max_speed * ToSeconds(std::max(duration, Duration{}));
}

// What a player may move at once. It covers bunched packets and a game's small corrections.
inline float ComputeBurstDistance(float max_speed) { return 5 + max_speed * ToSeconds(1s); }

}  // namespace localemix
