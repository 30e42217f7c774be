#pragma once

#include <optional>

#include "base/geometry.h"

namespace localemix {

// Keeps a player at a teleport's destination while the game still reports the old position, as
// behind a loading screen. The mixer would move the player toward it at the speed limit, and need
// as long again for the way back.
class TeleportFilter {
 public:
  void StartTeleport(Vector3 destination) {
    if (last_position_) teleport_ = {*last_position_, destination};
  }

  // Call for each of the game's poses.
  Pose FilterPose(const Pose& pose) {
    last_position_ = pose.position;
    if (teleport_ && GetLength(pose.position - teleport_->origin) < kRadius &&
        GetLength(pose.position - teleport_->destination) > kRadius)
      return {.position = teleport_->destination, .yaw = pose.yaw};
    teleport_.reset();
    return pose;
  }

 private:
  // Metres around either end. Leaving the origin ends the filter, so that an update with an
  // outdated position cannot hold a moving player in place.
  static constexpr float kRadius = 10;

  struct Teleport {
    Vector3 origin;
    Vector3 destination;
  };

  std::optional<Vector3> last_position_;
  std::optional<Teleport> teleport_;
};

}  // namespace localemix
