#pragma once

#include <cstddef>

#include "base/time.h"

namespace localemix {

// A mixer that keeps up lags by no more than this.
inline constexpr Duration kMaxHarmlessLag = 10ms;

// Distinguishes a mixer that has too much work from one that its host does not run. Both lag and
// measure a utilization of 1, and the kernel may even count a host's stall as CPU time.
class StallDetector {
 public:
  void SetLag(Duration lag);
  // `listener_count` is that of the listeners who hear a voice. `weight`, from 0 to 1, is the
  // sample's share of a moving average.
  void AddSample(double utilization, size_t listener_count, size_t speaker_count, double weight);

  // The part of the present lag that arose in single, long interruptions.
  Duration GetStallLag() const { return stall_lag_; }
  // False if this much work took under half of the mixer's time when it last kept up.
  bool MayOverload(size_t listener_count, size_t speaker_count) const;

 private:
  Duration lag_{};
  Duration stall_lag_{};
  bool has_lagged_ = false;  // Since the last sample.

  // Moving averages over the samples in which the mixer kept up.
  double total_weight_ = 0;
  double utilization_ = 1;
  double listener_count_ = 0;
  double speaker_count_ = 0;
};

}  // namespace localemix
