#pragma once

#include <algorithm>

#include "base/time.h"

namespace localemix {

inline TimePoint FloorToInterval(TimePoint time, Duration interval) {
  return time - (time.time_since_epoch() % interval + interval) % interval;
}

// A token bucket for the packets of one link. It refills at the multiples of its interval, so that
// links with the same interval share a wake-up and a system call.
class PacketPacer {
 public:
  // Returns `now` if a token is available, and otherwise the time of the next refill.
  TimePoint GetSendTime(TimePoint now, Duration interval) const {
    const TimePoint refill_time = FloorToInterval(now, interval);
    return full_time_ < refill_time + kBurstCount * interval ? now : refill_time + interval;
  }
  void ConsumeToken(TimePoint now, Duration interval) {
    full_time_ = std::max(full_time_, FloorToInterval(now, interval)) + interval;
  }

 private:
  static constexpr int kBurstCount = 4;

  TimePoint full_time_ = kDistantPast;  // When the bucket is full again.
};

}  // namespace localemix
