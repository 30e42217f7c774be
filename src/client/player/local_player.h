#pragma once

#include <optional>

#include "protocol/attachment_packets.h"
#include "protocol/token.h"

namespace localemix {

// The signed state and the pose that a client presents to its mixers.
class LocalPlayer {
 public:
  explicit LocalPlayer(const Bytes& signed_state);

  void SetSignedState(ByteView signed_state);
  void SetPose(TimePoint now, const Pose& pose);
  void SetYaw(float yaw) { pose_.yaw = yaw; }
  // Until the game's next pose, the player is at the `position` of an update.
  void DiscardPose(Vector3 position);

  const Bytes& GetSignedState() const { return signed_state_; }
  const PlayerState& GetState() const { return state_; }
  const Pose& GetPose() const { return pose_; }
  PoseStatus GetPoseStatus(TimePoint now) const;
  Pose ExtrapolatePose(TimePoint now) const;

 private:
  Bytes signed_state_;
  PlayerState state_;
  Pose pose_;
  std::optional<TimePoint> pose_time_;  // Absent while `pose_` is not the game's.
};

}  // namespace localemix
