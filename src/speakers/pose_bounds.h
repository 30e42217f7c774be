#pragma once

// What a pose says about a player's position. Distances and margins are in metres.

#include <algorithm>

#include "protocol/media.h"

namespace localemix {

// How far beyond the hearing range a listener may get a notice about a speaker.
inline constexpr float kMaxNoticeMargin = 8;
// Pose times are converted between clocks, so a position counts as stale slightly early.
inline constexpr Duration kStaleAge = kMaxPositionAge - 2ms;

// The farthest that the player of `pose` can move in `duration`. 0 if `duration` is negative.
inline float GetMaxTravel(const VerifiedPose& pose, Duration duration) {
  return pose.max_speed * ToSeconds(std::max(duration, Duration{}));
}

// What a stale position adds to a pair's distance.
inline float GetStaleMargin(const VerifiedPose& pose, TimePoint now) {
  return GetMaxTravel(pose, now - pose.time - kStaleAge);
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
  constexpr Duration kLimit = 800ms;
  const float seconds = ToSeconds(std::clamp(time - pose.GetEstimatedTime(), -kLimit, kLimit));
  return pose.pose.position + pose.pose.velocity * seconds;
}

// False if any field is NaN, infinite or out of bounds.
inline bool IsFinitePose(const VerifiedPose& pose) {
  return IsValidPosition(pose.pose.position) && IsValidPosition(pose.pose.velocity) &&
         std::isfinite(pose.pose.yaw) && pose.max_speed >= 0 && pose.max_speed <= kMaxCoordinate;
}

}  // namespace localemix
