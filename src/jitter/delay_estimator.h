#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "jitter/jitter_config.h"

namespace localemix {

// Estimates how long a buffer must delay the packets of one stream. Delays may be measured from any
// origin, such as the capture time. Time without packets does not age the estimate.
//
// A window of about 4 s gives the delay that the stream needs now. A histogram with slow forgetting
// counts, for each buffer depth, the separate occasions on which packets exceeded it. So it keeps
// stalls that recur, whereas one stall or one period of heavy jitter counts once, however long.
// Not thread-safe, even if const.
class DelayEstimator {
 public:
  // Takes a few comparisons. The getters compute the estimate, so a stream that nobody buffers
  // costs little.
  void AddSample(TimePoint arrival, Duration delay);
  // Moves the distribution by `change` and keeps its shape, as a new route does.
  void ShiftDelays(Duration change);

  bool HasSamples() const { return interval_count_ > 0; }
  // Covers the steady jitter and a link's regular stalls, even if that takes a pair over the
  // budget. It leaves out the stalls of a busy host.
  Duration GetRequiredDelay() const { return GetEstimate().required_delay; }
  // Covers every recent stall but the worst. Buffers use it as far as the budget allows.
  Duration GetRepeatedDelay() const { return GetEstimate().repeated_delay; }
  // Also covers recurring stalls, and exceeds the usual maximum by `margin`. At least
  // GetRepeatedDelay().
  Duration GetPreferredDelay(Duration margin = kJitterConfig.full_margin) const {
    return std::max<Duration>(GetEstimate().stall_delay, GetEstimate().median_maximum + margin);
  }
  // Of the last two intervals.
  Duration GetRecentMaximum() const {
    return std::max(maxima_[0], maxima_[interval_count_ > 1 ? 1 : 0]);
  }
  // A buffer that exceeds its target by up to this much keeps its delay during speech.
  Duration GetMaxExcess() const;

 private:
  static constexpr size_t kWindowSize = 16;
  static constexpr size_t kBucketCount = 24;

  struct Estimate {
    ShortDuration required_delay{};
    ShortDuration repeated_delay{};
    ShortDuration stall_delay{};
    ShortDuration median_maximum{};
  };

  const Estimate& GetEstimate() const {
    if (std::exchange(is_outdated_, false)) UpdateEstimate();
    return estimate_;
  }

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
  // Whether the stalls are alike, as those of Wi-Fi or of a capture block are. A busy host
  // stalls for any duration, so its deepest recent stalls say little about the next ones.
  bool HasRegularStalls(Duration low_maximum, Duration repeated_maximum) const;
  void UpdateFloor();
  void UpdateEstimate() const;

  TimePoint interval_end_ = kDistantPast;
  ShortDuration floor_{};  // The lowest of `minima_`. Depths are measured from it.
  uint8_t interval_count_ = 0;
  bool has_stalls_ = false;  // Otherwise `stall_counts_` are 0.
  mutable bool is_outdated_ = false;
  mutable Estimate estimate_;
  // Newest first. The first `interval_count_` elements are valid.
  std::array<ShortDuration, kWindowSize> maxima_{};
  std::array<ShortDuration, kWindowSize> minima_{};
  // How often the maximum rose beyond each depth from one interval to the next.
  std::array<float, kBucketCount> stall_counts_{};
};

}  // namespace localemix
