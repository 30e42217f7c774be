#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "base/time.h"

namespace localemix {

// A weighted fraction.
struct WeightedShare {
  double part = 0;
  double total = 0;

  void AddSample(double fraction, double weight = 1) {
    part += fraction * weight;
    total += weight;
  }
  // Adds the fraction of a non-empty `share` as one sample.
  void AddShare(const WeightedShare& share) {
    if (share.total > 0) AddSample(share.part / share.total);
  }
  std::optional<double> GetPercent() const {
    return total > 0 ? std::optional(100 * part / total) : std::nullopt;
  }
};

// A weighted distribution of durations, each rounded up to a multiple of kDelayResolution.
class DelayDistribution {
 public:
  void AddSample(Duration value, double weight = 1);

  // Returns the nearest-rank quantile, or nullopt without samples. `fraction` is in (0, 1].
  std::optional<Duration> GetQuantile(double fraction) const;
  std::optional<Duration> GetP99() const { return GetQuantile(0.99); }
  double GetTotalWeight() const { return total_weight_; }
  const absl::btree_map<Duration, double>& GetWeights() const { return weights_; }

 private:
  absl::btree_map<Duration, double> weights_;
  double total_weight_ = 0;
};

// Frames of a pair, and how many of them exceeded the budget.
struct LateFrameCount {
  uint64_t frame_count = 0;
  uint64_t late_count = 0;

  void AddFrames(uint64_t count, bool is_late) {
    frame_count += count;
    if (is_late) late_count += count;
  }
  // Whether the frame with the nearest rank to 99% is a late one.
  bool IsP99Late() const { return late_count > frame_count / 100; }
};

}  // namespace localemix
