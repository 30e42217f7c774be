#include "client/player/local_player.h"

#include <algorithm>

namespace localemix {
namespace {

constexpr Duration kMaxExtrapolation = 100ms;

}  // namespace

LocalPlayer::LocalPlayer(const Bytes& signed_state) {
  SetSignedState(signed_state);
  pose_.position = state_.position;
}

void LocalPlayer::SetSignedState(ByteView signed_state) {
  signed_state_.assign(signed_state.begin(), signed_state.end());
  state_ = ReadPlayerState(signed_state).value_or(PlayerState{});
}

void LocalPlayer::SetPose(TimePoint now, const Pose& pose) {
  pose_ = pose;
  // A velocity that spans a teleport would extrapolate to a position that the game never had.
  if (const float speed = GetLength(pose.velocity); speed > state_.max_speed)
    pose_.velocity = pose.velocity * (pose_time_ ? state_.max_speed / speed : 0);
  pose_time_ = now;
}

void LocalPlayer::DiscardPose(Vector3 position) {
  pose_ = {.position = position, .yaw = pose_.yaw};
  pose_time_.reset();
}

PoseStatus LocalPlayer::GetPoseStatus(TimePoint now) const {
  if (!pose_time_) return PoseStatus::kAbsent;
  return now - *pose_time_ <= kMaxExtrapolation ? PoseStatus::kCurrent : PoseStatus::kOld;
}

Pose LocalPlayer::ExtrapolatePose(TimePoint now) const {
  const Duration age = now - pose_time_.value_or(now);
  const Vector3 position =
      pose_.position + pose_.velocity * ToSeconds(std::min(age, kMaxExtrapolation));
  return {IsValidPosition(position) ? position : pose_.position,
          age <= kMaxExtrapolation ? pose_.velocity : Vector3{}, pose_.yaw};
}

}  // namespace localemix
