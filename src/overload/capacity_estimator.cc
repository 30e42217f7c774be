#include "overload/capacity_estimator.h"

namespace localemix {
namespace {

// The busy time is divided among this many more listeners for each core, so that an empty mixer
// admits some.
constexpr double kInitialListenerCount = 8;
// Below this, an estimate is only a lower bound.
constexpr double kMinAccurateUtilization = 0.75;
constexpr double kMinUtilization = 1e-6;
// The cost of n listeners predicts that of at most this many times n.
constexpr uint32_t kMaxExtrapolationFactor = 2;
// The cost of a listener in a crowd, relative to the modeled average.
constexpr double kMaxListenerCostFactor = 2;
// By then, the advertisements of the peers would have shown that a shortage is not local.
constexpr size_t kConfirmedShortageSampleCount = 10;

uint32_t ToCapacity(double count) {
  return static_cast<uint32_t>(std::clamp<double>(count, 1, UINT32_MAX));
}

}  // namespace

void CapacityEstimator::AddSample(const LoadSample& sample, Shortage shortage) {
  const double listener_cost =
      std::max(sample.utilization, kMinUtilization) /
      (sample.listener_count + kInitialListenerCount * static_cast<double>(core_count_));
  const double spare_utilization = GetTargetUtilization(sample.listener_count) - sample.utilization;
  const double host_capacity = modeled_capacity_ / sample.cost_scale;
  // With few listeners, `listener_cost` is mostly that of standbys, second uplinks and relaying.
  capacities_.AddSample(
      ToCapacity(std::max(sample.listener_count + spare_utilization / listener_cost,
                          (1 - sample.utilization / kMinAccurateUtilization) * host_capacity /
                              kMaxListenerCostFactor)));
  host_capacities_.AddSample(ToCapacity(sample.cost_scale > kMaxNormalCostScale
                                            ? host_capacity
                                            : std::max<double>(host_capacity, modeled_capacity_)));
  listener_counts_.AddSample(sample.listener_count);
  utilizations_.AddSample(sample.utilization);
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
  const uint32_t surge_limit = std::max(
      {host_capacities_.FindMedian(), steady_host_capacities_.FindMax(),
       std::min(present_capacity, kMaxExtrapolationFactor * listener_counts_.FindMedian())});
  // The maximum keeps joins from resuming in each pause between two bursts of speech.
  const bool is_accurate = utilizations_.FindMax() >= kMinAccurateUtilization;
  return std::min(ToCapacity(surge_limit / (1 - failover_share)),
                  is_accurate ? present_capacity : UINT32_MAX);
}

}  // namespace localemix
