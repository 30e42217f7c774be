#pragma once

#include <map>
#include <vector>

#include "map/map_follower.h"
#include "mixer/mixer_config.h"
#include "routing/router.h"

namespace localemix {

// A shutdown that the map does not know of. The departing mixer announces it to its peers until it
// exits, and they stop using it as an owner, standby, ingress, gateway or relay.
class DrainCoordinator {
 public:
  DrainCoordinator(const MixerClock& clock, PeerNetwork& network, MapFollower& follower,
                   Router& router);

  void StartDrain();
  bool IsDrainRequested() const { return exit_time_ != kDistantFuture; }
  // Valid after UpdateDepartures.
  bool IsDrained() const { return clock_.now >= exit_time_; }
  // Call about every 100 ms.
  void UpdateDepartures(size_t attachment_count);
  // Call instead until the mixer serves. One that waits long for the map, as it does without a
  // control quorum, announces that like a departure. Returns when to call it next.
  TimePoint AnnounceWaitForMap();

 private:
  const MixerClock& clock_;
  PeerNetwork& network_;
  MapFollower& follower_;
  Router& router_;
  TimePoint exit_time_ = kDistantFuture;
  std::optional<TimePoint> wait_announcement_time_;
  std::map<NodeId, TimePoint> announcement_times_;
  std::vector<NodeId> departing_mixers_;
};

}  // namespace localemix
