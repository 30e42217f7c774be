#include "checker/statistics.h"

#include "checker/player_history.h"

namespace localemix {

void DelayDistribution::AddSample(Duration value, double weight) {
  weights_[RoundUpDelay(value)] += weight;
  total_weight_ += weight;
}

std::optional<Duration> DelayDistribution::GetQuantile(double fraction) const {
  constexpr double kRoundingError = 1e-12;
  double remaining_weight = (fraction - kRoundingError) * total_weight_;
  std::optional<Duration> quantile;
  for (const auto& [value, weight] : weights_) {
    if (remaining_weight <= 0) break;
    remaining_weight -= weight;
    quantile = value;
  }
  return quantile;
}

}  // namespace localemix
