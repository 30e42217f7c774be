#pragma once

#include <cstddef>

namespace localemix {

// What the other reachable, active mixers have advertised.
struct PeerLoad {
  size_t mixer_count = 0;
  size_t saturated_count = 0;           // Those at OverloadLevel::kSaturated or above.
  double saturated_listener_share = 0;  // Theirs, of all listeners, this mixer's included.
  double median_cost_scale = 1;         // Of those with a load like this mixer's, if there are any.
  bool has_room_for_all_listeners = false;  // Those of this mixer.
};

}  // namespace localemix
