#pragma once

#include <map>

#include "base/ids.h"

namespace localemix {

// Finds the share of each mixer's capacity that it carries without running late. It does not know
// the cause: the share falls while the mixer is late, and rises slowly otherwise. So a host that
// stalls at any load is emptied, and one that is only busy keeps what it can serve on time.
class PunctualityTracker {
 public:
  // Call once in each solve. The late shares are as in MixerReport, and `typical_late_share` is the
  // median of similarly loaded mixers. `fill` is its listeners divided by its capacity.
  float UpdateShare(NodeId mixer_id, float late_share, float typical_late_share, float fill);
  // An empty mixer soon stops being degraded, which does not show that its host has recovered.
  void RecordDegradation(NodeId mixer_id);

 private:
  struct MixerState {
    float share = 1;
    int late_count = 0;  // Consecutive solves.
  };

  std::map<NodeId, MixerState> mixers_;  // Those that are late, or have a share below 1.
};

}  // namespace localemix
