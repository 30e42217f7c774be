#pragma once

#include "tests/support/virtual_network.h"

namespace localemix {

// A tail-drop queue that several links of a VirtualNetwork share.
class Bottleneck {
 public:
  Bottleneck(double packets_per_second, Duration max_queueing_delay)
      : packets_per_second_(packets_per_second), max_queueing_delay_(max_queueing_delay) {}

  void SetCapacity(double packets_per_second) { packets_per_second_ = packets_per_second; }

  // Returns `link` with the queue's effect on a datagram that is sent at `time`.
  LinkConditions EnqueueDatagram(Duration time, LinkConditions link) {
    drain_time_ = std::max<Seconds>(drain_time_, time);
    if (drain_time_ - time > max_queueing_delay_) return {.loss_probability = 1};
    drain_time_ += Seconds(1 / packets_per_second_);
    link.delay += std::chrono::ceil<Duration>(drain_time_ - time);
    return link;
  }

 private:
  using Seconds = std::chrono::duration<double>;

  double packets_per_second_;
  Duration max_queueing_delay_;
  Seconds drain_time_{};
};

}  // namespace localemix
