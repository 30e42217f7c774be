#pragma once

#include <map>
#include <vector>

#include "base/ids.h"
#include "checker/interval.h"

namespace localemix {

// Consecutive frames of one speaker that a mixer read from other mixers, each before any later one.
struct ArrivalRun {
  Interval capture_times;
  Duration max_transit{};  // From a frame's capture until the mixer read its first copy.
};

// By mixer and speaker, in order of capture. Only a simulation can read these on the wire.
using FrameArrivals = std::map<std::pair<NodeId, PlayerId>, std::vector<ArrivalRun>>;

// Consecutive frames of one speaker that were sent to `gateway_id`, for it to pass them on.
struct GatewayRun {
  Interval capture_times;
  NodeId gateway_id{};
};

// By the mixer behind the gateway and the speaker. Read where they were sent, so that they include
// the frames that were lost.
using GatewayRoutes = std::map<std::pair<NodeId, PlayerId>, std::vector<GatewayRun>>;

}  // namespace localemix
