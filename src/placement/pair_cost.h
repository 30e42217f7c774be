#pragma once

#include <algorithm>
#include <array>

#include "placement/deadline_config.h"
#include "protocol/site_delays.h"

namespace localemix {

// The cost of one ordered pair under Policy::kDeadline.
class PairCostModel {
 public:
  explicit PairCostModel(const DeadlineConfig& config)
      : safe_route_(static_cast<int16_t>(ToCompactDelay(config.safe_route))),
        late_route_(static_cast<int16_t>(ToCompactDelay(config.late_route))),
        feasible_route_(static_cast<int16_t>(ToCompactDelay(config.feasible_route))),
        marginal_route_(static_cast<int16_t>(ToCompactDelay(config.marginal_route))),
        miss_scales_{0, config.marginal_weight / static_cast<float>(late_route_ - safe_route_),
                     1 / static_cast<float>(late_route_ - safe_route_)},
        excess_scale_(config.fairness_weight / (kReferenceExcess * kReferenceExcess)) {}

  // Routes are in kCompactDelayUnit. Branchless, so that a loop over sites vectorises.
  float GetCost(int16_t route, int16_t best_route) const {
    const int lateness = std::min(std::max(route, safe_route_), late_route_) - safe_route_;
    const int grade = static_cast<int>(best_route <= feasible_route_) +
                      static_cast<int>(best_route <= marginal_route_);
    const auto excess = static_cast<float>(route - best_route);
    return static_cast<float>(lateness) * miss_scales_[grade] + excess * excess * excess_scale_;
  }

 private:
  static constexpr float kReferenceExcess = ToCompactDelay(50ms);

  int16_t safe_route_;
  int16_t late_route_;
  int16_t feasible_route_;
  int16_t marginal_route_;
  std::array<float, 3> miss_scales_;  // For infeasible, marginal and feasible pairs.
  float excess_scale_;
};

}  // namespace localemix
