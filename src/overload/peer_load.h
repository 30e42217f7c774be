#pragma once

#include <cstddef>

namespace localemix {

// What the other reachable, active mixers have advertised.
struct PeerLoad {
  size_t mixer_count = 0;
  size_t saturated_count = 0;  // Those at OverloadLevel::kSaturated or above.
  double median_cost_scale = 1;
  bool has_room_for_all_listeners = false;  // Those of this mixer.
};

}  // namespace localemix
