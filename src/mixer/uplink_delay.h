#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "base/prefetch.h"
#include "jitter/delay_estimator.h"

namespace localemix {

// The delay of a client's packets, from stamp to arrival. Only a speaker's estimate is read, so the
// samples of a silent player are applied in batches, which saves their cache misses.
class UplinkDelay {
 public:
  void AddSample(TimePoint arrival, Duration delay) {
    if (count_ == 0) first_arrival_ = arrival;
    samples_[count_++] = {ToShortDuration(arrival - first_arrival_), ToShortDuration(delay)};
    if (count_ == samples_.size()) ApplySamples();
  }
  void ApplySamples() {
    for (const Sample& sample : std::span(samples_).first(std::exchange(count_, 0)))
      estimator_.AddSample(first_arrival_ + sample.arrival, sample.delay);
  }

  // As in DelayEstimator, at the last ApplySamples.
  Duration GetRequiredDelay() const { return estimator_.GetRequiredDelay(); }
  Duration GetPreferredDelay() const { return estimator_.GetPreferredDelay(); }
  void PrefetchEstimate() const { PrefetchObject(estimator_); }

 private:
  using ShortDuration = std::chrono::duration<int32_t, Duration::period>;
  struct Sample {
    ShortDuration arrival{};  // Since `first_arrival_`.
    ShortDuration delay{};
  };

  static ShortDuration ToShortDuration(Duration duration) {
    return std::clamp<Duration>(duration, -1000s, 1000s);
  }

  TimePoint first_arrival_{};
  size_t count_ = 0;
  std::array<Sample, 32> samples_;
  DelayEstimator estimator_;
};

}  // namespace localemix
