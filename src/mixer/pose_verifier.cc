#include "mixer/pose_verifier.h"

#include <algorithm>
#include <utility>

namespace localemix {
namespace {

constexpr Duration kMaxReordering = 60ms;
// Metres. Near kMaxCoordinate, rounding lengthens a straight path by more than kSpeedTolerance. The
// verified position then lags by up to this much, which straightens the path.
constexpr float kMaxRoundingLag = 0.5F;

float ComputeSignedDistance(float speed, Duration age) {
  return ComputeAllowedDistance(speed, std::max(age, 0us) + kMaxWallClockSkew);
}

float ComputeSignedAllowance(const PlayerState& state, Duration age) {
  const float speed = std::max(state.max_speed, state.peak_speed);
  return ComputeBurstDistance(speed) + ComputeSignedDistance(speed, age);
}

}  // namespace

void PoseVerifier::ResetToState(TimePoint now, const PlayerState& state, Duration state_age) {
  departure_pose_ = pose_;
  if (pose_.time != kDistantPast) departure_expiry_ = now + kMaxReordering;
  pose_ = {
      state.instance, {.position = state.position, .yaw = pose_.pose.yaw}, now, state.max_speed};
  allowance_time_ = now;
  allowance_ = ComputeSignedAllowance(state, state_age);
  min_pose_time_ = kDistantPast;
  has_update_ = false;
  source_ = PositionSource::kSignedState;
}

void PoseVerifier::ChangeSpeedLimit(TimePoint now, const PlayerState& state, Duration state_age,
                                    Duration role_age) {
  AdvanceAllowance(now);
  if (HasSignedPosition()) {
    allowance_ = std::max(allowance_, ComputeSignedAllowance(state, state_age));
  } else {
    // The player may have used a higher limit since its signing.
    allowance_ +=
        ComputeSignedDistance(std::max(state.max_speed - pose_.max_speed, 0.0F), role_age);
  }
  pose_.max_speed = state.max_speed;
  if (const float speed = GetLength(pose_.pose.velocity); speed > state.max_speed)
    pose_.pose.velocity = pose_.pose.velocity * (state.max_speed / speed);
}

PoseVerifier::UpdateResult PoseVerifier::UpdatePose(TimePoint time, const Pose& pose,
                                                    PoseStatus status, CompactDelay uncertainty) {
  AdvanceAllowance(time);
  const bool has_previous_update = std::exchange(has_update_, true);
  const float burst = ComputeBurstDistance(pose_.max_speed);
  const float max_continuous_step =
      burst + ComputeAllowedDistance(pose_.max_speed, time - pose_.GetEstimatedTime());
  pose_.time = time - FromCompactDelay(uncertainty);
  pose_.time_uncertainty = uncertainty;
  if (status >= PoseStatus::kAbsent || time < min_pose_time_) {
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
  // A pose that has waited in a queue can precede `allowance_time_`, and the player has moved on.
  const float later_distance = ComputeAllowedDistance(pose_.max_speed, allowance_time_ - time);
  if (status == PoseStatus::kCurrent) {
    allowance_ = std::min(allowance_, burst + later_distance);
  } else if (HasGamePose() && distance > 0) {
    // The game has set it since the previous packet, whatever the client states.
    allowance_ = std::min(allowance_, max_continuous_step + later_distance);
  }
  source_ = PositionSource::kGame;
  return result;
}

bool PoseVerifier::ApplyBound(TimePoint now, const PositionBound& bound) {
  const TimePoint time = std::min(bound.time, now);
  // A pose of the game is compared at its own time, because later ones may still be in a queue.
  if (!HasGamePose()) AdvanceAllowance(time);
  const float radius =
      bound.radius +
      ComputeAllowedDistance(pose_.max_speed, std::chrono::abs(allowance_time_ - time));
  const float distance = GetLength(pose_.pose.position - bound.center);
  if (distance <= radius && (HasGamePose() || allowance_ <= radius)) {
    allowance_ = std::min(allowance_, distance + radius);
    return false;
  }
  pose_.pose = {.position = bound.center, .yaw = pose_.pose.yaw};
  allowance_ = bound.radius;
  allowance_time_ = min_pose_time_ = time;
  source_ = PositionSource::kBound;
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
  allowance_ += ComputeAllowedDistance(pose_.max_speed, time - allowance_time_);
  allowance_time_ = std::max(allowance_time_, time);
}

}  // namespace localemix
