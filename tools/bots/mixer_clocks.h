#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace localemix {

// Converts mixers' stamps to the trace's clock. A packet leaves no earlier than its stamp, so the
// lowest recent difference between send time and stamp is the closest estimate of the offset.
class MixerClocks {
 public:
  explicit MixerClocks(size_t mixer_count) : estimates_(mixer_count + 1) {}

  // The result is at most `send_time`.
  Duration ToTraceTime(NodeId mixer_id, TimePoint stamp, Duration send_time) {
    Estimate& estimate = estimates_[ToInteger(mixer_id)];
    const Duration offset = send_time - stamp.time_since_epoch();
    const Duration age = abs(send_time - estimate.time);  // Bots tap in any order.
    const Duration aged_offset = estimate.offset + age / kInverseDriftBound;
    const bool has_new_origin = offset > aged_offset + kMaxSendDelay;
    if (offset > aged_offset && !has_new_origin) return stamp.time_since_epoch() + aged_offset;
    estimate = {send_time, offset};
    return send_time;
  }

 private:
  static constexpr int kInverseDriftBound = 5000;  // 200 ppm.
  static constexpr Duration kMaxSendDelay = 10s;

  struct Estimate {
    Duration time{};
    Duration offset = kDistantFuture.time_since_epoch();
  };

  std::vector<Estimate> estimates_;  // Indexed by NodeId.
};

}  // namespace localemix
