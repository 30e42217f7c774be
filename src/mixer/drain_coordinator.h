#pragma once

#include <map>
#include <vector>

#include "mixer/mixer_context.h"

namespace localemix {

// A shutdown that the map does not know of. The departing mixer announces it to its peers until it
// exits, and they stop using it as an owner, standby, ingress, gateway or relay.
class DrainCoordinator {
 public:
  explicit DrainCoordinator(MixerContext& context);

  void StartDrain();
  bool IsDrainRequested() const { return exit_time_ != kDistantFuture; }
  // Whether the lease holder has had time to move its standby and second uplinks off this mixer. A
  // successor starts to do so only after the release.
  bool IsGracePeriodOver(const Attachment& attachment) const;
  // Call about every 100 ms.
  void UpdateDepartures();
  // Call instead until the mixer serves. One that waits long for the map, as it does without a
  // control quorum, announces that like a departure. Returns when to call it next.
  TimePoint AnnounceWaitForMap();

 private:
  MixerContext& context_;
  TimePoint start_time_ = kDistantFuture;  // Also of a drain that the map orders.
  TimePoint exit_time_ = kDistantFuture;
  std::optional<TimePoint> wait_announcement_time_;
  std::map<NodeId, TimePoint> announcement_times_;
  std::vector<NodeId> departing_mixers_;
};

}  // namespace localemix
