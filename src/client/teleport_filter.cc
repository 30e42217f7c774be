#include "client/teleport_filter.h"

#include <algorithm>

namespace localemix {
namespace {

constexpr float kPositionTolerance = 10;  // Metres. Nearer positions count as the same.
constexpr size_t kMaxOriginCount = 8;

}  // namespace

void TeleportFilter::StartTeleport(TimePoint now, Vector3 destination, float max_speed) {
  if (origins_.size() == kMaxOriginCount) origins_.erase(origins_.begin() + 1);
  origins_.push_back(destination_);
  origins_.front() = game_position_;
  destination_ = destination;
  teleport_time_ = now;
  max_speed_ = max_speed;
  // The game is already there, or the update changes something other than the position.
  if (!IsObsolete(now, game_position_)) origins_.clear();
}

Pose TeleportFilter::FilterPose(TimePoint now, const Pose& pose) {
  game_position_ = pose.position;
  if (IsObsolete(now, pose.position)) return {.position = destination_, .yaw = pose.yaw};
  origins_.clear();
  return pose;
}

bool TeleportFilter::IsObsolete(TimePoint now, Vector3 position) const {
  const float distance = GetLength(position - destination_);
  if (origins_.empty() || distance <= kPositionTolerance) return false;
  // An update with an outdated position must not detain a player who moves on at a legal speed.
  const bool is_reachable =
      distance <= kPositionTolerance + max_speed_ * ToSeconds(now - teleport_time_);
  const float radius = is_reachable ? kPositionTolerance : distance;
  return std::ranges::any_of(origins_,
                             [&](Vector3 origin) { return GetLength(position - origin) < radius; });
}

}  // namespace localemix
