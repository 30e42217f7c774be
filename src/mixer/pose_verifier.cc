#include "mixer/pose_verifier.h"

#include <algorithm>

namespace localemix {
namespace {

// A burst covers bunched packets and a game's small position corrections.
constexpr float kBurstDistance = 5;
constexpr Duration kBurstDuration = 1s;
// An older state gives no more freedom, or a stale token could start anywhere.
constexpr Duration kMaxStateAge = 60s;
// Covers rounding and clock drift for a player who moves at exactly the limit.
constexpr float kSpeedTolerance = 1.05F;
constexpr Duration kMaxReordering = 60ms;

}  // namespace

void PoseVerifier::ResetToState(TimePoint now, const PlayerState& state, Duration state_age) {
  departure_pose_ = pose_;
  if (pose_.time != kDistantPast) departure_expiry_ = now + kMaxReordering;
  pose_ = {
      state.instance, {.position = state.position, .yaw = pose_.pose.yaw}, now, state.max_speed};
  allowance_time_ = now;
  allowance_ =
      GetBurstDistance() + state.max_speed * ToSeconds(std::clamp(state_age, 0us, kMaxStateAge));
}

bool PoseVerifier::UpdatePose(TimePoint time, const Pose& pose) {
  if (time > allowance_time_) {
    allowance_ += kSpeedTolerance * pose_.max_speed * ToSeconds(time - allowance_time_);
    allowance_time_ = time;
  }
  const Vector3 step = pose.position - pose_.pose.position;
  const float distance = GetLength(step);
  const float speed = GetLength(pose.velocity);
  const bool is_within_limit = distance <= allowance_;
  pose_.pose = {
      is_within_limit ? pose.position : pose_.pose.position + step * (allowance_ / distance),
      speed <= pose_.max_speed ? pose.velocity : pose.velocity * (pose_.max_speed / speed),
      pose.yaw};
  pose_.time = time;
  allowance_ = std::clamp(allowance_ - distance, 0.0F, GetBurstDistance());
  return is_within_limit;
}

float PoseVerifier::GetBurstDistance() const {
  return kBurstDistance + pose_.max_speed * ToSeconds(kBurstDuration);
}

}  // namespace localemix
