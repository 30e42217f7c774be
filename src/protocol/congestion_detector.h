#pragma once

#include <algorithm>

#include "base/time.h"

namespace localemix {

// Detects a full queue on a link: packets are lost while the round trip is far above its lowest
// value. Either sign alone has other causes, which sending less would not remove.
class CongestionDetector {
 public:
  // Call for each packet on the direct path. `follows_loss` is whether its predecessor is missing.
  void AddSample(TimePoint arrival, Duration round_trip, bool follows_loss) {
    lowest_round_trip_ = std::min(lowest_round_trip_, round_trip);
    queue_start_ = round_trip - lowest_round_trip_ > kConfig.min_queueing_delay
                       ? std::min(queue_start_, arrival)
                       : kDistantFuture;
    if (follows_loss && arrival - queue_start_ > kConfig.min_queue_duration)
      congestion_end_ = arrival + kConfig.drain_time;
  }

  bool IsCongested(TimePoint now) const { return now < congestion_end_; }

 private:
  struct Config {
    Duration min_queueing_delay;
    Duration min_queue_duration;  // Jitter and stalls let some packets pass quickly in this time.
    Duration drain_time;          // A queue still needs this long after its last loss.
  };
  static constexpr Config kConfig{100ms, 500ms, 2s};

  Duration lowest_round_trip_ = Duration::max();
  TimePoint queue_start_ = kDistantFuture;
  TimePoint congestion_end_ = kDistantPast;
};

}  // namespace localemix
