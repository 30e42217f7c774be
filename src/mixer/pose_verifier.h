#pragma once

#include "protocol/media.h"
#include "protocol/token.h"

namespace localemix {

// Follows the poses that a client reports, no faster than its signed speed limit allows.
class PoseVerifier {
 public:
  // Moves the player to the position of `state`, which was signed `state_age` ago.
  void ResetToState(TimePoint now, const PlayerState& state, Duration state_age);

  // Returns false if `pose` is beyond the limit. The player then moves toward it as far as allowed.
  [[nodiscard]] bool UpdatePose(TimePoint time, const Pose& pose);

  const VerifiedPose& GetPose() const { return pose_; }
  // The pose before the last reset, for as long as jitter can delay a frame from there. Else null.
  const VerifiedPose* FindDeparturePose(TimePoint now) const {
    return now < departure_expiry_ ? &departure_pose_ : nullptr;
  }

 private:
  float GetBurstDistance() const;

  VerifiedPose pose_{.time = kDistantPast};
  VerifiedPose departure_pose_;
  TimePoint departure_expiry_ = kDistantPast;
  TimePoint allowance_time_{};
  float allowance_ = 0;  // Metres that the player may still move at `allowance_time_`.
};

}  // namespace localemix
