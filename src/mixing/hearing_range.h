#pragma once

// The geometry of who hears whom. Distances and margins are in metres.

#include <algorithm>

#include "mixing/jitter_buffer.h"

namespace localemix {

// How far beyond the hearing range a listener may get a notice about a speaker.
inline constexpr float kMaxNoticeMargin = 8;
// Pose times are converted between clocks, so a position counts as stale slightly early.
inline constexpr Duration kStaleAge = kMaxPositionAge - 2ms;
// A frame is required if the pair stays in range for this long beyond its best route.
inline constexpr Duration kDeliveryAllowance = 100ms;

// The farthest that the player of `pose` can move in `duration`. 0 if `duration` is negative.
inline float GetMaxTravel(const VerifiedPose& pose, Duration duration) {
  return pose.max_speed * ToSeconds(std::max(duration, Duration{}));
}

// What a stale position adds to a pair's distance.
inline float GetStaleMargin(const VerifiedPose& pose, TimePoint now) {
  return GetMaxTravel(pose, now - pose.time - kStaleAge);
}

// An upper bound on how far a pair whose speed limits add up to `speed` can have left the range
// while a frame that was captured at `capture_time` was on its way.
inline float GetNoticeMargin(TimePoint capture_time, float speed, TimePoint now) {
  const float seconds = ToSeconds(now - capture_time - kDeliveryAllowance);
  return std::clamp(speed * seconds, 0.0F, kMaxNoticeMargin);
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

inline float GetDistance(const VerifiedPose& a, const VerifiedPose& b) {
  return GetLength(a.pose.position - b.pose.position);
}

// Exact, whereas GetDistance rounds.
inline bool IsWithinDistance(const VerifiedPose& a, const VerifiedPose& b, float distance) {
  const auto square = [](double value) { return value * value; };
  const Vector3& from = a.pose.position;
  const Vector3& to = b.pose.position;
  return a.instance == b.instance && square(double{to.x} - from.x) + square(double{to.y} - from.y) +
                                             square(double{to.z} - from.z) <=
                                         square(distance);
}

inline Vector3 ExtrapolatePosition(const VerifiedPose& pose, TimePoint time) {
  constexpr Duration kLimit = 400ms;
  const float seconds = ToSeconds(std::clamp(time - pose.time, -kLimit, kLimit));
  return pose.pose.position + pose.pose.velocity * seconds;
}

// False if any field is NaN, infinite or out of bounds.
inline bool IsFinitePose(const VerifiedPose& pose) {
  return IsValidPosition(pose.pose.position) && IsValidPosition(pose.pose.velocity) &&
         std::isfinite(pose.pose.yaw) && pose.max_speed >= 0 && pose.max_speed <= kMaxCoordinate;
}

}  // namespace localemix
