#pragma once

#include <algorithm>

#include "protocol/client_limits.h"

namespace localemix {

// A token bucket whose rate may change. Its level is stored as the time at which it is full again.
class TokenBucket {
 public:
  // `depth` is the time in which an empty bucket fills.
  explicit TokenBucket(Duration depth) : depth_(depth) {}
  // Admits at most `limit`, if no call of TakeTokens takes more than `max_count`.
  TokenBucket(const RateLimit& limit, int64_t max_count)
      : depth_(Duration{1s} * (limit.burst - max_count) / limit.rate) {}

  // From then on, the bucket holds at least `reserve_percent` of its depth.
  TimePoint GetAdmissionTime(int reserve_percent = 0) const {
    return full_time_ - depth_ * (100 - reserve_percent) / 100;
  }

  // The level may become negative. `rate` is in tokens per second.
  void TakeTokens(TimePoint now, int64_t count, int64_t rate) {
    full_time_ = std::max(full_time_, now) + (Duration{1s} * count + Duration{rate - 1}) / rate;
  }

  // Cancels the part of a negative level that exceeds the depth.
  void LimitDebt(TimePoint now) { full_time_ = std::min(full_time_, now + 2 * depth_); }

 private:
  Duration depth_;
  TimePoint full_time_ = kDistantPast;
};

}  // namespace localemix
