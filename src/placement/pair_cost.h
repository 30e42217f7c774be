#pragma once

#include <algorithm>
#include <array>

#include "placement/deadline_config.h"
#include "protocol/media.h"

namespace localemix {

// What a pair's delay exceeds its route by on an idle host: the frame, both codecs and a slot.
inline constexpr Duration kMinOverhead = kFrameDuration + 2 * kCodecLookAhead + kSlotDuration;

// The cost of one ordered pair under Policy::kDeadline.
class PairCostModel {
 public:
  PairCostModel(const DeadlineConfig& config, float unfair_weight, Duration overhead = kMinOverhead)
      : lateness_(kDelayBudget - overhead - config.lateness_ramp, kDelayBudget - overhead),
        stall_lateness_(kDelayBudget - overhead - config.stall_ramp, kDelayBudget - overhead),
        stall_share_(ComputeStallShare(config, overhead)),
        unfairness_(config.fair_excess, config.unfair_excess),
        feasible_route_(static_cast<int16_t>(ToCompactDelay(config.feasible_route))),
        marginal_route_(static_cast<int16_t>(ToCompactDelay(config.marginal_route))),
        miss_weights_{0, config.marginal_weight, 1},
        unfair_weight_(unfair_weight),
        excess_scale_(config.fairness_weight / (kReferenceExcess * kReferenceExcess)) {}

  // Routes are in kCompactDelayUnit. Branchless, so that a loop over sites vectorises.
  float GetCost(int16_t route, int16_t best_route) const {
    const int grade = static_cast<int>(best_route <= feasible_route_) +
                      static_cast<int>(best_route <= marginal_route_);
    const auto excess = static_cast<int16_t>(route - best_route);
    const float lateness = (1 - stall_share_) * lateness_.GetValue(route) +
                           stall_share_ * stall_lateness_.GetValue(route);
    return miss_weights_[grade] * lateness + unfair_weight_ * unfairness_.GetValue(excess) +
           excess_scale_ * static_cast<float>(excess * excess);
  }

  bool IsUnfair(int16_t route, int16_t best_route) const {
    return route - best_route >= unfairness_.GetEnd();
  }

 private:
  // Rises linearly from 0 to 1 between two delays.
  class Ramp {
   public:
    Ramp(Duration start, Duration end)
        : start_(static_cast<int16_t>(ToCompactDelay(start))),
          end_(static_cast<int16_t>(ToCompactDelay(end))),
          slope_(1 / static_cast<float>(end_ - start_)) {}

    int16_t GetEnd() const { return end_; }
    float GetValue(int16_t delay) const {
      return slope_ * static_cast<float>(std::min(std::max(delay, start_), end_) - start_);
    }

   private:
    int16_t start_;
    int16_t end_;
    float slope_;
  };

  static constexpr float kReferenceExcess = ToCompactDelay(50ms);

  static float ComputeStallShare(const DeadlineConfig& config, Duration overhead) {
    // Even an idle host rounds each frame's delay up to a slot.
    const float excess = ToSeconds(std::max(overhead - kMinOverhead - kSlotDuration, 0us));
    return excess / (excess + ToSeconds(config.stall_excess));
  }

  Ramp lateness_;
  Ramp stall_lateness_;
  float stall_share_;
  Ramp unfairness_;
  int16_t feasible_route_;
  int16_t marginal_route_;
  std::array<float, 3> miss_weights_;  // For infeasible, marginal and feasible pairs.
  float unfair_weight_;
  float excess_scale_;
};

}  // namespace localemix
