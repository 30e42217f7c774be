#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"

namespace localemix {

// The lowest transit time of a link's current route, from any origin. It falls at once, but rises
// only to a level that several periods share. So it ignores packets that a stall has held, and a
// queue that grows or drains. A full queue has a constant delay too, but drops packets.
class TransitFloor {
 public:
  // A longer route counts after three periods. By default, that is within the longest permitted
  // gap.
  explicit TransitFloor(Duration period = 450ms) : period_(period) {}

  void AddSample(TimePoint arrival, Duration transit) {
    if (arrival >= period_end_ && periods_[0].sample_count >= kMinSampleCount) StartPeriod(arrival);
    periods_[0].minimum = std::min(periods_[0].minimum, transit);
    ++periods_[0].sample_count;
    floor_ = std::min(floor_, transit);
  }
  // `distance` is by how much a packet's number exceeds the highest one so far.
  void CountPacket(int64_t distance);

  // Both need one sample.
  void LowerFloor(Duration decrease) { floor_ -= decrease; }
  Duration GetFloor() const { return floor_; }

 private:
  static constexpr Duration kNoSample = kDistantFuture.time_since_epoch();
  static constexpr int32_t kMinSampleCount = 5;  // Of a period. Fewer could hide a loss.

  struct Period {
    Duration minimum = kNoSample;
    int32_t sample_count = 0;
    int32_t loss_count = 0;
  };

  void StartPeriod(TimePoint arrival);

  Duration period_;
  std::array<Period, 3> periods_;  // The current one is first.
  TimePoint period_end_ = kDistantPast;
  TimePoint loss_start_ =
      kDistantFuture;  // Since when the link has lost packets like a full queue.
  Duration floor_ = kNoSample;
};

// The same for round trips that probes measure, whose losses are not counted.
struct RoundTripFloor : TransitFloor {
  RoundTripFloor() : TransitFloor(5s) {}
};

}  // namespace localemix
