#include "overload/capacity_estimator.h"

namespace localemix {
namespace {

// The busy time is divided among this many more listeners for each core, so that an empty mixer
// admits some.
constexpr double kInitialListenerCount = 8;
// Below this, an estimate is only a lower bound.
constexpr double kMinAccurateUtilization = 0.75;
constexpr double kMinUtilization = 1e-6;
// The cost of a listener in a crowd, relative to the modeled average.
constexpr double kMaxListenerCostFactor = 2;
// By then, the advertisements of the peers would have shown that a shortage is not local.
constexpr size_t kConfirmedShortageSampleCount = 10;

uint32_t ToCapacity(double count) {
  return static_cast<uint32_t>(std::clamp<double>(count, 1, UINT32_MAX));
}

}  // namespace

double CapacityEstimator::ExtrapolateCapacity(uint32_t listener_count, double utilization) const {
  const double listener_cost =
      std::max(utilization, kMinUtilization) /
      (listener_count + kInitialListenerCount * static_cast<double>(core_count_));
  return listener_count + (GetTargetUtilization(listener_count) - utilization) / listener_cost;
}

void CapacityEstimator::AddSample(const LoadSample& sample, Shortage shortage) {
  const double host_capacity = modeled_capacity_ / sample.cost_scale;
  // With few listeners, the busy time is mostly that of standbys, second uplinks and relaying.
  capacities_.AddSample(
      ToCapacity(std::max(ExtrapolateCapacity(sample.listener_count, sample.utilization),
                          (1 - sample.utilization / kMinAccurateUtilization) * host_capacity /
                              kMaxListenerCostFactor)));
  host_capacities_.AddSample(ToCapacity(sample.cost_scale > kMaxNormalCostScale
                                            ? host_capacity
                                            : std::max<double>(host_capacity, modeled_capacity_)));
  listener_counts_.AddSample(sample.listener_count);
  utilizations_.AddSample(sample.utilization);
  listener_count_ = sample.listener_count;
  ++sample_count_;
  local_shortage_count_ = shortage == Shortage::kLocal ? local_shortage_count_ + 1 : 0;

  if (sample_count_ < kLoadSampleCount || shortage == Shortage::kClusterWide) return;
  if (local_shortage_count_ >= kConfirmedShortageSampleCount) steady_capacities_ = SteadyWindow();
  steady_capacities_.AddSample(capacities_.FindMedian());
  steady_host_capacities_.AddSample(host_capacities_.FindMedian());
}

uint32_t CapacityEstimator::GetCapacity() const {
  return std::max(capacities_.FindMedian(),
                  local_shortage_count_ > 0 ? 0 : steady_capacities_.FindMax());
}

uint32_t CapacityEstimator::GetJoinCapacity(double failover_share) const {
  const uint32_t present_capacity = capacities_.FindMedian();
  // While listeners join, the median is that of fewer, who each bear more of the fixed costs.
  const uint32_t newest_capacity = std::max(
      present_capacity, ToCapacity(ExtrapolateCapacity(listener_count_, utilizations_.FindMax())));
  // The cost of n listeners predicts that of at most n more.
  const uint32_t surge_limit =
      std::max({host_capacities_.FindMedian(), steady_host_capacities_.FindMax(),
                std::min(newest_capacity, listener_count_ + listener_counts_.FindMedian())});
  // The maximum keeps joins from resuming in each pause between two bursts of speech.
  const bool is_accurate = utilizations_.FindMax() >= kMinAccurateUtilization;
  return std::min(ToCapacity(surge_limit / (1 - failover_share)),
                  is_accurate ? present_capacity : UINT32_MAX);
}

}  // namespace localemix
