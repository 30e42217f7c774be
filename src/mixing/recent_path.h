#pragma once

#include <span>
#include <vector>

#include "mixing/hearing_range.h"

namespace localemix {

// The last second of a fast listener's poses. A frame has the speaker's position at its own time,
// from which the listener's newest one can be far even if the two travel together.
class RecentPath {
 public:
  static constexpr Duration kDuration = 1s;

  // How far a listener of `speed` can be from its position during a frame of `age`. The frame's
  // pose can also be newer than the listener's.
  static float BoundTravel(float speed, Duration age) {
    return speed * ToSeconds(std::clamp(age, kMaxPositionAge, kDuration));
  }

  // Call for each pose. `teleport_time` is that of the listener's last teleport.
  void AddStep(const VerifiedPose& from, const VerifiedPose& to, TimePoint teleport_time);

  // Oldest first. Empty for a slow listener, and can lack the newest 10 ms.
  std::span<const VerifiedPose> GetPoses() const { return poses_; }
  // The highest speed between those poses, in metres per second.
  float GetTopSpeed() const { return top_speed_; }
  // From `pose` to the listener's interpolated or extrapolated position at `pose.time`. Infinite if
  // the path is empty, or a teleport follows that time.
  float EstimateDistance(const VerifiedPose& pose) const;
  // No EstimateDistance of a pose between `start` and `end` is from farther than this from the
  // straight line that extends `origin` with its velocity.
  float BoundDeviation(const VerifiedPose& origin, TimePoint start, TimePoint end) const;

 private:
  void ClearPoses();

  std::vector<VerifiedPose> poses_;
  float top_speed_ = 0;
  TimePoint start_time_ = kDistantPast;  // Of the continuous movement, fast or slow.
};

}  // namespace localemix
