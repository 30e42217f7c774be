#pragma once

#include <vector>

#include "base/geometry.h"
#include "base/time.h"

namespace localemix {

// Keeps a player at a teleport's destination while the game still reports poses at the origin, as
// behind a loading screen. The mixer would move the player toward those at the speed limit, and
// need as long again for the way back. It still checks every pose that passes.
class TeleportFilter {
 public:
  explicit TeleportFilter(Vector3 position) : game_position_(position) {}

  void StartTeleport(TimePoint now, Vector3 destination, float max_speed);
  // Call for each of the game's poses. Returns the pose to send.
  Pose FilterPose(TimePoint now, const Pose& pose);

 private:
  bool IsObsolete(TimePoint now, Vector3 position) const;

  Vector3 game_position_;
  // The game's position at the teleport, then the earlier destinations that it has yet to report.
  // Empty unless a teleport is pending.
  std::vector<Vector3> origins_;
  Vector3 destination_;
  TimePoint teleport_time_{};
  float max_speed_ = 0;
};

}  // namespace localemix
