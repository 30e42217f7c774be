#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "jitter/jitter_config.h"

namespace localemix {

// Estimates how long a buffer must delay the packets of one stream. Delays may be measured from any
// origin, such as the capture time. Time without packets does not age the estimate.
//
// A window of about 4 s gives the delay that the stream needs now. A histogram with slow forgetting
// counts, for each buffer depth, the separate occasions on which packets exceeded it. So it keeps
// stalls that recur, whereas one stall or one period of heavy jitter counts once, however long.
class DelayEstimator {
 public:
  // Takes constant time: a few comparisons, unless `delay` is an extreme of its interval.
  void AddSample(TimePoint arrival, Duration delay);
  // Moves the distribution by `change` and keeps its shape, as a new route does.
  void ShiftDelays(Duration change);

  bool HasSamples() const { return interval_count_ > 0; }
  // Covers the steady jitter, even if that takes a pair over the budget. It leaves out short stalls
  // that affect few intervals, as a busy host causes them.
  Duration GetRequiredDelay() const { return required_delay_; }
  // Covers every recent stall but the worst. Buffers use it as far as the budget allows.
  Duration GetRepeatedDelay() const { return repeated_delay_; }
  // Also covers recurring stalls, and exceeds the usual maximum by `margin`. At least
  // GetRepeatedDelay().
  Duration GetPreferredDelay(Duration margin = kJitterConfig.full_margin) const {
    return std::max(stall_delay_, median_maximum_ + margin);
  }
  // Of the last two intervals.
  Duration GetRecentMaximum() const {
    return std::max(maxima_[0], maxima_[interval_count_ > 1 ? 1 : 0]);
  }
  // A buffer that exceeds its target by up to this much keeps its delay during speech.
  Duration GetMaxExcess() const;

 private:
  using ShortDuration = std::chrono::duration<int32_t, Duration::period>;
  static constexpr size_t kWindowSize = 16;
  static constexpr size_t kBucketCount = 24;

  static Duration GetBucketDepth(size_t bucket_index);

  void OpenInterval(TimePoint arrival, Duration delay);
  // Moves the older intervals up to a lasting increase, so that it does not count as jitter.
  void FollowSlowerRoute();
  // Adds the newest interval to the histogram.
  void CountStalls();
  // The lowest depth, of at least `min_depth`, that packets do not exceed repeatedly.
  Duration FindStallDepth(Duration min_depth) const;
  // The highest delay outside the worst excursion and its neighbouring intervals. Until it has
  // ended, only its worst interval counts as the excursion. At most the highest of the last 2 s.
  Duration FindRepeatedMaximum() const;
  void UpdateEstimate();

  // Newest first. The first `interval_count_` elements are valid.
  std::array<ShortDuration, kWindowSize> minima_{};
  std::array<ShortDuration, kWindowSize> maxima_{};
  size_t interval_count_ = 0;
  TimePoint interval_end_ = kDistantPast;
  Duration floor_{};  // The lowest of `minima_`. Depths are measured from it.
  Duration required_delay_{};
  Duration repeated_delay_{};
  Duration stall_delay_{};
  Duration median_maximum_{};
  // How often the maximum rose beyond GetBucketDepth(index) from one interval to the next.
  std::array<float, kBucketCount> stall_counts_{};
};

}  // namespace localemix
