#include "mixing/recent_path.h"

#include "protocol/speed_limit.h"

namespace localemix {
namespace {

// Metres per second. A slower listener stays within kMaxNoticeMargin while a frame waits.
constexpr float kMinSpeed = 12;
static_assert(kMinSpeed * ToSeconds(kMaxFrameWait + kDeliveryAllowance) < kMaxNoticeMargin);
constexpr Duration kMinPoseInterval = kFrameDuration / 2;
// The time of a teleport is an estimate.
constexpr Duration kTeleportTolerance = 60ms;

float ComputeSpeed(const VerifiedPose& from, const VerifiedPose& to) {
  const Duration interval = std::max(to.time - from.time, kMinPoseInterval);
  return std::min(GetDistance(from, to) / ToSeconds(interval), kSpeedTolerance * to.max_speed);
}

}  // namespace

void RecentPath::AddStep(const VerifiedPose& from, const VerifiedPose& to,
                         TimePoint teleport_time) {
  const float max_step = ComputeBurstDistance(to.max_speed) +
                         ComputeAllowedDistance(to.max_speed, to.time - from.time);
  if (from.time == kDistantPast || !IsWithinDistance(from, to, max_step)) start_time_ = to.time;
  start_time_ = std::max(start_time_, teleport_time + kTeleportTolerance);
  // The first pose is that of a signed state, which can be much older than its time.
  if (std::min(from.time, to.time) <= start_time_) return ClearPoses();
  if (poses_.empty()) {
    if (ComputeSpeed(from, to) < kMinSpeed) return;
    poses_.push_back(from);
  }
  if (to.time < poses_.back().time + kMinPoseInterval) return;
  poses_.push_back(to);
  while (poses_[1].time < to.time - kDuration) poses_.erase(poses_.begin());
  top_speed_ = 0;
  for (size_t index = 1; index < poses_.size(); ++index)
    top_speed_ = std::max(top_speed_, ComputeSpeed(poses_[index - 1], poses_[index]));
  if (top_speed_ < kMinSpeed) ClearPoses();
}

void RecentPath::ClearPoses() {
  poses_.clear();
  top_speed_ = 0;
}

float RecentPath::EstimateDistance(const VerifiedPose& pose) const {
  if (poses_.size() < 2 || pose.instance != poses_.front().instance || pose.time < start_time_)
    return INFINITY;
  const auto next = std::ranges::lower_bound(poses_.begin() + 1, poses_.end() - 1, pose.time, {},
                                             &VerifiedPose::time);
  const VerifiedPose& previous = *(next - 1);
  const float fraction = ToSeconds(std::max(pose.time - previous.time, Duration{})) /
                         ToSeconds(next->time - previous.time);
  const Vector3 start = previous.pose.position;
  return GetLength(start + (next->pose.position - start) * fraction - pose.pose.position);
}

float RecentPath::BoundDeviation(const VerifiedPose& origin, TimePoint start, TimePoint end) const {
  if (poses_.size() < 2) return 0;
  const auto extend_origin = [&](TimePoint time) {
    return origin.pose.position + origin.pose.velocity * ToSeconds(time - origin.time);
  };
  end = std::max(end, poses_.back().time);
  float deviation = EstimateDistance({poses_.front().instance, {extend_origin(end)}, end});
  for (auto pose = poses_.rbegin(); pose != poses_.rend(); ++pose) {
    deviation = std::max(deviation, GetLength(pose->pose.position - extend_origin(pose->time)));
    if (pose->time <= start) return deviation;
  }
  // The path stands still before its first pose.
  return std::max(deviation, GetLength(poses_.front().pose.position -
                                       extend_origin(std::max(start, start_time_))));
}

}  // namespace localemix
