#pragma once

#include <algorithm>

#include "jitter/jitter_config.h"

namespace localemix {

// The margin that the stalls of busy hosts call for. They are too rare for the window of one
// DelayEstimator, but the frequent short ones predict the long ones. So this tracks twice a high
// quantile of the packets' lateness, which is 0 on quiet hosts.
class StallMargin {
 public:
  // `lateness` is a packet's delay beyond the required delay of its stream.
  void AddSample(Duration lateness) {
    // A longer delay is an outage or a new route, which no margin covers.
    if (2 * lateness > margin_ && lateness <= kJitterConfig.full_margin) {
      margin_ = std::min(margin_ + kJitterConfig.stall_margin_step, kJitterConfig.full_margin);
    } else if (margin_ > Duration{}) {
      --margin_;
    }
  }

  Duration GetMargin() const { return margin_; }

 private:
  Duration margin_{};
};

}  // namespace localemix
