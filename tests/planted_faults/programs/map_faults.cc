#include "controller/command_planner.h"
#include "map/map_follower.h"
#include "tests/planted_faults/programs/planted_fault.h"

namespace localemix {
namespace {

// Tells a mixer's MapReplica from a controller's.
thread_local const MapFollower* polled_follower = nullptr;

}  // namespace

LOCALEMIX_WRAP(PollFollower, MapFollower::Poll);

TimePoint FaultyPollFollower(MapFollower& follower, TimePoint now) {
  polled_follower = &follower;
  const TimePoint next_time = RealPollFollower(follower, now);
  polled_follower = nullptr;
  return next_time;
}

LOCALEMIX_WRAP(ApplyDelta, MapReplica::ApplyDelta);

bool FaultyApplyDelta(MapReplica& replica, const MapDelta& delta, ByteView encoded_delta) {
  if (IsPlanted("stops_applying_deltas") && polled_follower != nullptr &&
      polled_follower->HasCaughtUp())
    return true;
  return RealApplyDelta(replica, delta, encoded_delta);
}

LOCALEMIX_WRAP(PlanChange, PlanChange);

PlannedChange FaultyPlanChange(NodeId controller_id, const MapChange& initial_map,
                               const LocaleMap& map, const AdminCommand& command) {
  PlannedChange change = RealPlanChange(controller_id, initial_map, map, command);
  if (change && IsPlanted("loses_sanctions")) change->sanctions = {};
  return change;
}

}  // namespace localemix
