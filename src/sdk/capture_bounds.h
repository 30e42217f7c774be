#pragma once

#include <atomic>

#include "base/time.h"

namespace localemix {

// Bounds the times at which a microphone captured its samples. A late callback follows either lost
// samples, so that its block is new, or a stall, so that its block is old. DeviceClock has to guess
// which; these bounds hold for both.
//
// A device time is the duration of the samples that precede a sample. An origin is a capture time
// minus the device time. Apart from drift, only lost samples change the true origin, and raise it.
class CaptureBounds {
 public:
  // Call for each callback. Its block ends at `device_time`.
  void AddBlock(TimePoint now, Duration device_time, bool follows_pause);

  // For the last block.
  TimePoint GetEarliestOrigin() const { return earliest_origin_; }
  // For the last block and all earlier ones. Thread-safe.
  TimePoint GetLatestOrigin() const { return latest_origin_.load(std::memory_order_relaxed); }

 private:
  static_assert(std::atomic<TimePoint>::is_always_lock_free);

  std::atomic<TimePoint> latest_origin_{kDistantFuture};
  TimePoint earliest_origin_ = kDistantFuture;
  // The lowest `latest_origin_` of the current window. It becomes `earliest_origin_` once further
  // callbacks have shown that no backlog remains.
  TimePoint candidate_origin_ = kDistantFuture;
  Duration candidate_device_time_{};
};

}  // namespace localemix
