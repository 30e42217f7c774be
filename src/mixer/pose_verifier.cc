#include "mixer/pose_verifier.h"

#include <algorithm>
#include <utility>

namespace localemix {
namespace {

constexpr Duration kMaxReordering = 60ms;
// Metres. Near kMaxCoordinate, rounding lengthens a straight path by more than kSpeedTolerance. The
// verified position then lags by up to this much, which straightens the path.
constexpr float kMaxRoundingLag = 0.5F;

}  // namespace

void PoseVerifier::ResetToState(TimePoint now, const PlayerState& state, Duration state_age) {
  departure_pose_ = pose_;
  if (progress_.is_complete) progress_ = {.origin = pose_.pose.position};
  if (pose_.time != kDistantPast) departure_expiry_ = now + kMaxReordering;
  pose_ = {
      state.instance, {.position = state.position, .yaw = pose_.pose.yaw}, now, state.max_speed};
  allowance_time_ = now;
  allowance_ =
      ComputeBurstDistance(state.max_speed) +
      ComputeAllowedDistance(state.max_speed, std::max(state_age, 0us) + kMaxWallClockSkew);
  has_update_ = has_game_pose_ = false;
}

PoseVerifier::UpdateResult PoseVerifier::UpdatePose(TimePoint time, const Pose& pose,
                                                    PoseStatus status) {
  AdvanceAllowance(time);
  const bool has_previous_update = std::exchange(has_update_, true);
  const float burst = ComputeBurstDistance(pose_.max_speed);
  const float max_continuous_step =
      burst + ComputeAllowedDistance(pose_.max_speed, time - std::exchange(pose_.time, time));
  if (status == PoseStatus::kAbsent) {
    pose_.pose = {.position = pose_.pose.position, .yaw = pose.yaw};
    return {};
  }

  const Vector3 step = pose.position - pose_.pose.position;
  const float distance = GetLength(step);
  const float speed = GetLength(pose.velocity);
  const UpdateResult result{
      .is_clamped = distance > allowance_ + kMaxRoundingLag,
      .is_discontinuous =
          has_previous_update && std::min(distance, allowance_) > max_continuous_step};
  pose_.pose = {
      distance > allowance_ ? pose_.pose.position + step * (allowance_ / distance) : pose.position,
      speed <= pose_.max_speed ? pose.velocity : pose.velocity * (pose_.max_speed / speed),
      pose.yaw};
  allowance_ = std::max(allowance_ - distance, 0.0F);
  if (status == PoseStatus::kCurrent) {
    allowance_ = std::min(allowance_, burst);
  } else if (has_game_pose_ && distance > 0) {
    // The game has set it since the previous packet, whatever the client states.
    allowance_ = std::min(allowance_, max_continuous_step);
  }
  has_game_pose_ = true;
  CompleteUpdate();
  return result;
}

bool PoseVerifier::ApplyBound(TimePoint now, const PositionBound& bound) {
  AdvanceAllowance(now);
  const float radius = bound.GetRadius(now, pose_.max_speed);
  const float distance = GetLength(pose_.pose.position - bound.center);
  if (distance <= radius && (has_game_pose_ || allowance_ <= radius)) {
    allowance_ = std::min(allowance_, distance + radius);
    return false;
  }
  pose_.pose = {.position = bound.center, .yaw = pose_.pose.yaw};
  allowance_ = radius;
  has_game_pose_ = false;
  return distance > 0;
}

TimePoint PoseVerifier::GetObservationTime() const {
  const float surplus = allowance_ - ComputeBurstDistance(pose_.max_speed);
  if (surplus <= 0 || pose_.max_speed == 0) return allowance_time_;
  // No wall clock is that old, and the conversion cannot overflow.
  constexpr float kMaxSeconds = 1e10F;
  const std::chrono::duration<float> age(
      std::min(surplus / (kSpeedTolerance * pose_.max_speed), kMaxSeconds));
  return allowance_time_ - std::chrono::ceil<Duration>(age);
}

void PoseVerifier::AdvanceAllowance(TimePoint time) {
  allowance_ = GetBound().GetRadius(time, pose_.max_speed);
  allowance_time_ = std::max(allowance_time_, time);
}

}  // namespace localemix
