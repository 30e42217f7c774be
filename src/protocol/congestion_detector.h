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
    loss_rate_ += ((follows_loss ? 1.0F : 0.0F) - loss_rate_) / 64;
    if (arrival - queue_start_ <= kConfig.min_queue_duration) return;
    // If sending less has not drained the queue, sparse losses are those of a longer route.
    follows_loss &= arrival - queue_start_ <= kConfig.max_drain_duration ||
                    loss_rate_ > kConfig.max_route_loss_rate;
    if (arrival >= evidence_time_ + kConfig.evidence_lifetime) evidence_count_ = 0;
    // A queue that drains loses no packet, but unlike a longer route, its delay keeps falling.
    if (follows_loss ||
        (evidence_count_ > 0 && round_trip < evidence_round_trip_ - kConfig.min_drain_step)) {
      evidence_time_ = arrival;
      evidence_round_trip_ = round_trip;
      evidence_count_ = std::min(evidence_count_ + 1, kConfig.min_evidence_count);
    }
    if (evidence_count_ == kConfig.min_evidence_count)
      congestion_end_ = arrival + kConfig.drain_time;
  }

  bool IsCongested(TimePoint now) const { return now < congestion_end_; }
  // Whether the latest round trip was far above the lowest.
  bool HasQueue() const { return queue_start_ != kDistantFuture; }

 private:
  struct Config {
    Duration min_queueing_delay;
    Duration min_queue_duration;  // Jitter and stalls let some packets pass quickly in this time.
    Duration evidence_lifetime;   // A delay without a loss or a fall in this time is a route's.
    Duration min_drain_step;      // The smallest fall that counts.
    Duration drain_time;          // For the rest of a queue, below `min_queueing_delay`.
    int min_evidence_count;       // Separate gaps and falls. An outage on a longer route has fewer.
    Duration max_drain_duration;
    float max_route_loss_rate;
  };
  static constexpr Config kConfig{100ms, 500ms, 10s, 20ms, 3s, 3, 10s, 0.12F};

  Duration lowest_round_trip_ = Duration::max();
  TimePoint queue_start_ = kDistantFuture;
  TimePoint evidence_time_ = kDistantPast;  // Of the last loss or fall.
  Duration evidence_round_trip_{};
  int evidence_count_ = 0;
  float loss_rate_ = 0;  // A moving average.
  TimePoint congestion_end_ = kDistantPast;
};

}  // namespace localemix
