#pragma once

#include <algorithm>

#include "base/time.h"

namespace localemix {

// `distance` is a packet's number minus the highest one that its link had received. An outage
// counts as one gap, and a reordered packet cancels the gap that it left.
constexpr int CountGaps(int64_t distance) {
  return (distance > 1 ? 1 : 0) - (distance < 0 ? 1 : 0);
}

// Detects heavy packet loss, under which enough heartbeats may still arrive for a link to count as
// working.
class LossMonitor {
 public:
  explicit LossMonitor(int max_loss_percent = 50) : max_loss_percent_(max_loss_percent) {}

  // `distance` is as in CountGaps.
  void CountPacket(TimePoint arrival, int64_t distance) {
    gap_count_ += CountGaps(distance);
    // Gaps fill a window too, or a link would be judged later the more it loses.
    if (++packet_count_ + 2 * std::max(gap_count_, 0) < kMinWindowPackets || arrival < window_end_)
      return;
    // A window with twice the limit counts twice, since an idle link needs seconds to fill one.
    const int limit_multiple = (100 * gap_count_ - 1) / (max_loss_percent_ * packet_count_);
    lossy_window_count_ = limit_multiple > 0 ? lossy_window_count_ + limit_multiple : 0;
    packet_count_ = gap_count_ = 0;
    window_end_ = arrival + kMinWindowDuration;
  }

  // One window may only hold the end of an outage on every link.
  bool IsLossy() const { return lossy_window_count_ >= 2; }
  // True while the packets since the last clean window have had too many gaps.
  bool IsSuspect() const {
    return lossy_window_count_ > 0 || 100 * gap_count_ > max_loss_percent_ * packet_count_ / 2;
  }

 private:
  static constexpr int kMinWindowPackets = 12;
  static constexpr Duration kMinWindowDuration = 250ms;

  int max_loss_percent_;
  int packet_count_ = 0;
  int gap_count_ = 0;
  int lossy_window_count_ = 0;  // Consecutive ones.
  TimePoint window_end_ = kDistantPast;
};

}  // namespace localemix
