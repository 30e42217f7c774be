#include "client/player/local_player.h"

#include <algorithm>
#include <utility>

#include "protocol/speed_limit.h"

namespace localemix {
namespace {

constexpr Duration kMaxExtrapolation = 100ms;

}  // namespace

LocalPlayer::LocalPlayer(ByteView signed_state)
    : parts_(signed_state), pose_{GetState().position} {}

PoseVerdict LocalPlayer::SetPose(TimePoint now, const Pose& pose,
                                 std::optional<uint32_t> teleport_id) {
  if (!teleport_id && !accepts_untagged_poses_) return PoseVerdict::kLacksUpdate;
  const uint32_t current_id = GetTeleport().id;
  const uint32_t id = teleport_id.value_or(current_id);
  if (id < current_id) return PoseVerdict::kObsolete;
  if (id > current_id) {
    early_pose_ = {now, pose, id};
    return PoseVerdict::kLacksUpdate;
  }
  early_pose_.reset();
  is_pose_tagged_ = teleport_id.has_value();
  has_jumped_ |= GetLength(pose.position - pose_.position) >
                 ComputeBurstDistance(0) +
                     ComputeAllowedDistance(GetState().max_speed, now - pose_time_.value_or(now));
  AcceptPose(now, pose);
  return PoseVerdict::kAccepted;
}

void LocalPlayer::ApplyUpdate(ByteView signed_state, const PlayerState& update) {
  const TeleportStamp previous = GetTeleport();
  const InstanceId previous_instance = GetState().instance;
  parts_.AddUpdate(signed_state);
  if (update.teleport && !GetTeleport().Supersedes(*update.teleport))
    accepts_untagged_poses_ = true;
  if (GetTeleport().IsSameTeleport(previous)) return;
  CountDeparture(previous_instance);
  FollowTeleport();
}

void LocalPlayer::ApplyCheckpoint(ByteView signed_state) {
  const TeleportStamp previous = GetTeleport();
  const InstanceId previous_instance = GetState().instance;
  parts_.AddCheckpoint(signed_state);
  if (GetTeleport().IsSameTeleport(previous)) return;
  CountDeparture(previous_instance);
  // Unless it is direct, the game has passed it to an earlier client, so untagged poses follow it.
  accepts_untagged_poses_ = !GetTeleport().is_direct;
  if (!pose_time_ || is_pose_tagged_ || early_pose_ || !accepts_untagged_poses_) FollowTeleport();
}

void LocalPlayer::CountDeparture(InstanceId previous_instance) {
  if (std::exchange(has_jumped_, false) || GetTeleport().is_numbered ||
      GetState().instance != previous_instance ||
      GetLength(GetState().position - pose_.position) > ComputeBurstDistance(0))
    ++departure_count_;
}

void LocalPlayer::FollowTeleport() {
  pose_ = {.position = GetState().position, .yaw = pose_.yaw};
  pose_time_.reset();
  if (!early_pose_ || early_pose_->teleport_id > GetTeleport().id) return;
  if (early_pose_->teleport_id == GetTeleport().id) {
    is_pose_tagged_ = true;
    AcceptPose(early_pose_->time, early_pose_->pose);
  }
  early_pose_.reset();
}

void LocalPlayer::AcceptPose(TimePoint time, const Pose& pose) {
  pose_ = pose;
  // A velocity that spans a teleport would extrapolate to a position that the game never had.
  const float max_speed = GetState().max_speed;
  if (const float speed = GetLength(pose.velocity); speed > max_speed)
    pose_.velocity = pose.velocity * (pose_time_ ? max_speed / speed : 0);
  pose_time_ = time;
}

PoseStatus LocalPlayer::GetPoseStatus(TimePoint now) const {
  if (early_pose_) return PoseStatus::kAwaitingTeleport;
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
