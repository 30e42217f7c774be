#pragma once

// Where the generated squads are, and how they move.

#include <vector>

#include "base/random.h"
#include "workload/trace.h"

namespace localemix {

// An axis-aligned square on the ground.
struct SquareArea {
  Vector3 center;
  float side = 0;  // Metres.

  bool ContainsPosition(Vector3 position) const;
  Vector3 DrawPosition(Random& random) const;
};

// A world of 200 players per square kilometre, half of them in towns with Zipf-distributed sizes.
class WorldLayout {
 public:
  WorldLayout(Random& random, size_t player_count);

  // A town, or the whole world for a squad in the countryside.
  const SquareArea& DrawArea(Random& random) const;

 private:
  SquareArea world_;
  std::vector<SquareArea> towns_;
  std::vector<double> cumulative_town_sizes_;
};

// Builds the path of a squad's centre. The squad stands, walks or rides.
class SquadPath {
 public:
  // Starts in `area` at time 0. `random` must outlive the path.
  SquadPath(Random& random, const SquareArea& area);

  // Moves in straight legs inside the current area until `end`.
  void RoamArea(Duration end);
  // The same, with a teleport to another area of `layout` once in 10 minutes.
  void RoamWorld(const WorldLayout& layout, Duration end);
  void TeleportToArea(const SquareArea& area);
  // Teleports to within `walk_duration` of a spot in `area`, and walks there.
  void ApproachArea(const SquareArea& area, Duration walk_duration);

  // The waypoints of a member at `offset` from the centre, from a join at `start` until `end`. The
  // member leaves at `end` if the path goes on.
  std::vector<Waypoint> GetMemberWaypoints(Vector3 offset, Duration start, Duration end) const;

 private:
  Duration GetEndTime() const { return center_.waypoints.back().time; }
  void AddTeleport(Vector3 position);

  Random& random_;
  SquareArea area_;
  float speed_;  // Metres per second.
  TracePlayer center_;
};

}  // namespace localemix
