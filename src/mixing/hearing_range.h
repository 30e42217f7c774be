#pragma once

// Which frames a listener is owed. Distances and margins are in metres.

#include <algorithm>

#include "mixing/timeline.h"
#include "protocol/notice.h"
#include "speakers/pose_bounds.h"

namespace localemix {

// A frame is required if the pair stays in range for this long beyond its best route.
inline constexpr Duration kDeliveryAllowance = 100ms;

// An upper bound on how far a pair whose speed limits add up to `speed` can have left the range
// while a frame that was captured at `capture_time` was on its way.
inline float GetNoticeMargin(TimePoint capture_time, float speed, TimePoint now) {
  const float seconds = ToSeconds(now - capture_time - kDeliveryAllowance);
  return std::clamp(speed * seconds, 0.0F, kMaxNoticeMargin);
}

// A frame is required only if its speaker is still in range at this time. `route` is the pair's
// best.
inline TimePoint GetLatestRangeTime(TimePoint capture_time, Duration route = {}) {
  return capture_time + kDeliveryAllowance - kNoticeTimeTolerance + route;
}

// How far the player can have been from `pose` at some time when a frame's range is decided, which
// is until `latest_time`.
inline float BoundRangeTravel(const VerifiedPose& pose, TimePoint capture_time,
                              TimePoint latest_time) {
  return GetMaxTravel(pose, pose.time - latest_time) + GetStaleMargin(pose, capture_time);
}

// A frame is required only if its speaker was already in range at this time.
inline TimePoint GetEarliestRangeTime(TimePoint capture_time) {
  return capture_time - kMaxPositionAge / 2;
}

// How far `pose` is from its extrapolation to GetEarliestRangeTime.
inline float BoundEarlierTravel(const VerifiedPose& pose, TimePoint capture_time) {
  return GetLength(pose.pose.velocity) *
         ToSeconds(std::chrono::abs(pose.time - GetEarliestRangeTime(capture_time)));
}

}  // namespace localemix
