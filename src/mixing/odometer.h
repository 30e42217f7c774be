#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "mixing/hearing_range.h"

namespace localemix {

// Bounds how far a player has moved lately. Most players move far below their speed limit.
class Odometer {
 public:
  Odometer() { past_poses_.fill({.time = kDistantPast}); }

  void AddStep(const VerifiedPose& from, const VerifiedPose& to) {
    if (from.time == kDistantPast) first_time_ = to.time;
    if (from.time - legs_.front().start >= kLegDuration) {
      std::shift_right(legs_.begin(), legs_.end(), 1);
      legs_.front() = {from.time, 0};
    }
    if (from.time - past_poses_.front().time >= kMaxPositionAge / 2) {
      std::shift_right(past_poses_.begin(), past_poses_.end(), 1);
      past_poses_.front() = from;
    }
    const bool is_observed = to.time - from.time <= kMaxStepDuration;
    legs_.front().length +=
        is_observed ? GetDistance(from, to) : GetMaxTravel(to, to.time - from.time);
  }

  // The farthest from `last_pose` that the player has been since `start`.
  float BoundTravel(const VerifiedPose& last_pose, TimePoint start) const {
    const float limit = GetMaxTravel(last_pose, last_pose.time - start);
    float length = GetMaxTravel(last_pose, kMaxStepDuration / 2);  // Between two poses.
    for (const Leg& leg : legs_) {
      length += leg.length;
      if (leg.start <= start) return std::min(length, limit);
    }
    return limit;
  }

  std::span<const VerifiedPose> GetPastPoses() const { return past_poses_; }
  // Returns a recent pose whose time is from `start` to `end`, or null.
  const VerifiedPose* FindPastPose(TimePoint start, TimePoint end) const {
    for (const VerifiedPose& pose : past_poses_) {
      if (start <= pose.time && pose.time <= end) return &pose;
    }
    return nullptr;
  }

  // Whether the player was certainly within `distance` of `pose` less than kMaxPositionAge before
  // `now`. The speed limit extends only the poses since `teleport_time`.
  bool WasRecentlyWithin(const VerifiedPose& pose, float distance, TimePoint teleport_time,
                         TimePoint now) const {
    return std::ranges::any_of(past_poses_, [&](const VerifiedPose& past) {
      return past.time > std::max(teleport_time + kMaxStepDuration, first_time_) &&
             GetDistance(past, pose) + GetStaleMargin(past, now + kFrameDuration) < distance;
    });
  }

 private:
  static constexpr Duration kLegDuration = 250ms;
  static constexpr Duration kMaxStepDuration = 60ms;

  struct Leg {
    TimePoint start = kDistantPast;
    float length = 0;
  };

  std::array<Leg, 5> legs_;                 // Newest first.
  std::array<VerifiedPose, 3> past_poses_;  // Newest first.
  // The first pose is that of a signed state, which can be much older than its time.
  TimePoint first_time_ = kDistantPast;
};

}  // namespace localemix
