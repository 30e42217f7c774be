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
  // The receiver's other links show a full queue, which this one's packets may pass without loss.
  void ReportSharedQueue() { periods_[0].has_shared_queue = true; }

  // Needs one sample.
  Duration GetFloor() const { return floor_; }
  // Whether several periods have shared a level. Until then, the floor may contain a queue.
  bool IsConfirmed() const { return is_confirmed_; }
  // Whether packets are lost as in a full queue. Reordering and a handshake can imitate that.
  bool IsQueueSuspected() const { return HasLoss(kFewHeavyLosses); }
  // The same with more gaps, or the periods rise as in a growing queue, or the queue is shared.
  bool IsQueueLikely() const { return has_grown_ || HasSharedQueue() || HasLoss(kHeavyLosses); }
  void LimitFloor(Duration max_floor) { floor_ = std::min(floor_, max_floor); }

 private:
  static constexpr Duration kNoSample = kDistantFuture.time_since_epoch();
  static constexpr int32_t kMinSampleCount = 5;  // Of a period. Fewer could hide a loss.

  // Of gaps in the packet numbers, in all periods.
  struct LossThreshold {
    int min_count = 0;
    int min_percent = 0;
  };
  static constexpr LossThreshold kAnyLoss{1, 5};
  static constexpr LossThreshold kRepeatedLosses{3, 5};  // An outage before a reroute is one gap.
  // A bad radio link stays below these, so a distant player on one is not silenced.
  static constexpr LossThreshold kFewHeavyLosses{3, 20};
  static constexpr LossThreshold kHeavyLosses{6, 20};

  struct Period {
    Duration minimum = kNoSample;
    int32_t sample_count = 0;
    int32_t gap_count = 0;
    bool has_shared_queue = false;
  };

  bool HasSharedQueue() const { return std::ranges::any_of(periods_, &Period::has_shared_queue); }
  bool HasLoss(LossThreshold threshold) const;
  void StartPeriod(TimePoint arrival);

  Duration period_;
  std::array<Period, 3> periods_;  // The current one is first.
  TimePoint period_end_ = kDistantPast;
  TimePoint queue_start_ = kDistantFuture;  // Since when the level has been a full queue's.
  Duration lossy_level_ = kNoSample;  // At which the link last lost packets like a full queue.
  Duration floor_ = kNoSample;
  bool is_confirmed_ = false;
  bool has_grown_ = false;
};

// The same for round trips that probes measure, whose losses are not counted.
struct RoundTripFloor : TransitFloor {
  RoundTripFloor() : TransitFloor(5s) {}
};

}  // namespace localemix
