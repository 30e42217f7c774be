#pragma once

#include <array>

#include "base/time.h"

namespace localemix {

// Estimates the upper bound of one speaker's transit times, from capture to arrival. It takes
// medians over buckets of frames, so it follows sustained jitter and ignores an isolated stall.
class TransitEstimator {
 public:
  void AddTransit(Duration transit);

  Duration GetUpperBound() const { return floor_ + spread_; }
  Duration GetSpread() const { return spread_; }

 private:
  static constexpr size_t kBucketCount = 8;
  static constexpr size_t kFramesPerBucket = 8;

  void FollowRouteChange(Duration transit);
  void UpdateEstimate(size_t bucket_count);

  std::array<Duration, kBucketCount> minima_{};
  std::array<Duration, kBucketCount> maxima_{};
  Duration open_minimum_{};  // Of the bucket that is being filled.
  Duration open_maximum_{};
  size_t frame_count_ = 0;
  int slow_frame_count_ = 0;  // Consecutive transits far above the bound.
  Duration floor_{};
  Duration spread_{};
};

}  // namespace localemix
