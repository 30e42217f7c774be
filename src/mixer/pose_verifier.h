#pragma once

#include <limits>

#include "protocol/attachment_packets.h"
#include "protocol/speed_limit.h"
#include "protocol/token.h"

namespace localemix {

// A player within its speed limit is at most `radius` metres from `center` at `time`. The default
// restricts nothing.
struct PositionBound {
  Vector3 center;
  float radius = std::numeric_limits<float>::max();
  TimePoint time{};
  LOCALEMIX_FIELDS(center, radius, time)

  float GetRadius(TimePoint now, float max_speed) const {
    return radius + ComputeAllowedDistance(max_speed, now - time);
  }
};

// Follows the poses that a client reports, no faster than its signed speed limit allows. Time earns
// distance, of which only a burst remains once the game has reported a current position.
class PoseVerifier {
 public:
  struct UpdateResult {
    bool is_clamped = false;  // The player has moved toward the pose as far as allowed.
    // The step is legal, but longer than the speed limit allows since the previous packet.
    bool is_discontinuous = false;
  };

  // Moves the player to the position of `state`, which another host signed `state_age` ago.
  void ResetToState(TimePoint now, const PlayerState& state, Duration state_age);
  // Keeps the position, and follows the speed limit of `state`. Its role was signed `role_age` ago.
  void ChangeSpeedLimit(TimePoint now, const PlayerState& state, Duration state_age,
                        Duration role_age);
  // The client has sent `pose` at `time`, or up to `uncertainty` earlier.
  UpdateResult UpdatePose(TimePoint time, const Pose& pose, PoseStatus status,
                          CompactDelay uncertainty = 0);
  // Restricts the player by another attachment's GetBound. Returns true if that moves it.
  bool ApplyBound(TimePoint now, const PositionBound& bound);

  // A signed position gives no bound, because only wall clocks date it.
  PositionBound GetBound() const {
    return HasSignedPosition() ? PositionBound{}
                               : PositionBound{pose_.pose.position, allowance_, allowance_time_};
  }
  // The time from which the speed limit counts for the present position.
  TimePoint GetObservationTime() const;
  const VerifiedPose& GetPose() const { return pose_; }
  bool HasGamePose() const { return source_ == PositionSource::kGame; }
  bool HasSignedPosition() const { return source_ == PositionSource::kSignedState; }
  // The pose before the last reset, for as long as jitter can delay a frame from there. Else null.
  const VerifiedPose* FindDeparturePose(TimePoint now) const {
    return now < departure_expiry_ ? &departure_pose_ : nullptr;
  }
  void DiscardDeparturePose() { departure_expiry_ = kDistantPast; }

 private:
  enum class PositionSource : uint8_t { kSignedState, kBound, kGame };

  void AdvanceAllowance(TimePoint time);

  VerifiedPose pose_{.time = kDistantPast};
  VerifiedPose departure_pose_;
  TimePoint departure_expiry_ = kDistantPast;
  TimePoint allowance_time_{};
  TimePoint min_pose_time_ = kDistantPast;  // The time of the last bound that set the position.
  float allowance_ = 0;      // Metres that the player may still move at `allowance_time_`.
  bool has_update_ = false;  // UpdatePose was called since the last reset.
  PositionSource source_ = PositionSource::kSignedState;
};

}  // namespace localemix
