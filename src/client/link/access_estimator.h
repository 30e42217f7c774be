#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"

namespace localemix {

// Measures the jitter and loss of a client's access link, which all of its attachments share. Every
// timeout and lease duration of the client grows by these two results.
class AccessEstimator {
 public:
  AccessEstimator() { UpdateLossAllowance(); }

  // `excess` is a round trip minus the lowest one on its route.
  void AddRoundTripExcess(TimePoint now, Duration excess);
  // `skipped_count` is the packet's number minus the expected one, and negative for a late packet.
  void AddPacket(int64_t skipped_count, bool is_congested = false);
  // Call after a failover: the loss so far may have been that of the failed mixer.
  void ResetLossRate();
  // Call during congestion, whose first losses precede its detection.
  void ResetRouteLossRate() { route_losses_ = {}; }

  // The excess that recurs in most seconds. It covers uniform jitter and periodic stalls, and
  // ignores a single outage or change of route.
  Duration GetJitterBound() const { return jitter_bound_; }
  float GetLossRate() const { return losses_.GetRate(); }
  // Without the losses of congestion, against which further packets do not help.
  float GetRouteLossRate() const { return route_losses_.GetRate(); }
  // The keepalive intervals, beyond the first two, that random loss can leave without a packet.
  Duration GetLossAllowance() const { return loss_allowance_; }

 private:
  struct LossCounter {
    float lost_count = 0;  // Both counts decay.
    float packet_count = 0;

    void AddPacket(int64_t skipped_count);
    float GetRate() const;
  };

  void UpdateLossAllowance();

  std::array<Duration, 5> peaks_{};  // The highest excess of each recent window, as a ring.
  size_t window_count_ = 0;
  TimePoint window_end_ = kDistantPast;
  Duration jitter_bound_{};
  LossCounter losses_;
  LossCounter route_losses_;
  float allowance_loss_rate_ = 0;  // For which `loss_allowance_` was computed.
  Duration loss_allowance_{};
};

}  // namespace localemix
