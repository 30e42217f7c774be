#pragma once

#include <algorithm>

#include "base/time.h"

namespace localemix {

// Detects a full queue on a link: packets are lost repeatedly while the round trip is far above
// its lowest value. Either sign alone has other causes, which sending less would not remove.
class CongestionDetector {
 public:
  // Call for each packet on the direct path. `follows_loss` is whether its predecessor is missing.
  void AddSample(TimePoint arrival, Duration round_trip, bool follows_loss) {
    lowest_round_trip_ = std::min(lowest_round_trip_, round_trip);
    queue_start_ = round_trip - lowest_round_trip_ > kConfig.min_queueing_delay
                       ? std::min(queue_start_, arrival)
                       : kDistantFuture;
    if (arrival - queue_start_ <= kConfig.min_queue_duration) return;
    if (arrival >= loss_time_ + kConfig.loss_memory) loss_count_ = 0;
    if (follows_loss) {
      loss_time_ = arrival;
      loss_count_ = std::min(loss_count_ + 1, kConfig.min_loss_count);
    }
    if (loss_count_ == kConfig.min_loss_count) congestion_end_ = arrival + kConfig.drain_time;
  }

  bool IsCongested(TimePoint now) const { return now < congestion_end_; }
  // Whether the latest round trip was far above the lowest.
  bool HasQueue() const { return queue_start_ != kDistantFuture; }

 private:
  struct Config {
    Duration min_queueing_delay;
    Duration min_queue_duration;  // Jitter and stalls let some packets pass quickly in this time.
    Duration loss_memory;         // A delay that outlasts the last loss by more is a longer route.
    Duration drain_time;          // For the rest of a queue, below `min_queueing_delay`.
    int min_loss_count;           // Separate gaps. An outage on a longer route leaves fewer.
  };
  static constexpr Config kConfig{100ms, 500ms, 10s, 3s, 3};

  Duration lowest_round_trip_ = Duration::max();
  TimePoint queue_start_ = kDistantFuture;
  TimePoint loss_time_ = kDistantPast;
  int loss_count_ = 0;
  TimePoint congestion_end_ = kDistantPast;
};

}  // namespace localemix
