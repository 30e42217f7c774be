#pragma once

#include <algorithm>

#include "base/time.h"

namespace localemix {

// Measures a link's recent loss. Its direct and relayed paths share their packet numbers, so a gap
// alone is no loss: a packet counts as lost once it has been missing for a whole window.
class LossEstimator {
 public:
  // `distance` is the packet's number minus the highest one that the link had received.
  void CountPacket(TimePoint arrival, int64_t distance) {
    missing_count_ += distance > 0 ? distance - 1 : -1;
    window_.min_missing_count = std::min(window_.min_missing_count, missing_count_);
    ++window_.packet_count;
    if (arrival < window_.end) return;
    const int64_t loss_count = std::max<int64_t>(window_.min_missing_count - lost_count_, 0);
    const auto total_count =
        static_cast<float>(kHistoryPacketCount + window_.packet_count + loss_count);
    loss_rate_ = (loss_rate_ * kHistoryPacketCount + static_cast<float>(loss_count)) / total_count;
    loss_percent_ = static_cast<uint8_t>(loss_count > 0 ? 100 * loss_rate_ : 0);
    lost_count_ += loss_count;
    window_ = {arrival + kWindowDuration, missing_count_};
  }
  // 0 if the last window had no loss.
  uint8_t GetLossPercent() const { return loss_percent_; }

 private:
  static constexpr Duration kWindowDuration = 80ms;
  static constexpr int kHistoryPacketCount = 32;  // The weight of all earlier windows.

  struct Window {
    TimePoint end = kDistantPast;
    int64_t min_missing_count = INT64_MAX;
    int64_t packet_count = 0;
  };

  Window window_;
  int64_t missing_count_ = 0;
  int64_t lost_count_ = 0;
  float loss_rate_ = 0;
  uint8_t loss_percent_ = 0;
};

}  // namespace localemix
