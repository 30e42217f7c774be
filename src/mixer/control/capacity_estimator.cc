#include "mixer/control/capacity_estimator.h"

#include <algorithm>
#include <cmath>

#include "mixing/slot_budget.h"
#include "placement/load_model.h"

namespace localemix {
namespace {

// The busy time is divided among this many more listeners for each core, so that an empty mixer
// admits some.
constexpr double kInitialListenerCount = 8;
constexpr double kMinAccurateUtilization = 0.75;
constexpr double kMinUtilization = 1e-6;
constexpr double kMinCostScale = 1e-6;
// The cost of n listeners predicts that of at most this many times n.
constexpr uint32_t kMaxExtrapolationFactor = 2;
// The cost of a listener in a crowd, relative to the modeled average.
constexpr double kMaxListenerCostFactor = 2;

// The load of n listeners varies by about 1 / sqrt(n) of its mean, as voices start and stop. Two
// such deviations stay free, because shedding takes longer than a burst needs to fill the mixer.
double GetTargetUtilization(uint32_t listener_count) {
  return std::clamp(1 - 2 / std::sqrt(listener_count + kInitialListenerCount), 0.5,
                    kTargetUtilization);
}

template <size_t Size>
double FindMedian(std::array<double, Size> values, size_t count) {
  std::nth_element(values.begin(), values.begin() + count / 2, values.begin() + count);
  return values[count / 2];
}

uint32_t ToCapacity(double count) {
  return static_cast<uint32_t>(std::clamp<double>(count, 1, UINT32_MAX));
}

}  // namespace

CapacityEstimator::CapacityEstimator(size_t core_count)
    : core_count_(core_count), modeled_capacity_(GetModeledCapacity(core_count)) {
  shortage_limits_.fill(UINT32_MAX);
}

void CapacityEstimator::AddSample(double utilization, uint32_t listener_count, double speed,
                                  double cost_scale) {
  const double listener_cost =
      std::max(utilization, kMinUtilization) /
      (listener_count + kInitialListenerCount * static_cast<double>(core_count_));
  const size_t index = sample_count_++ % kSampleCount;
  modeled_capacities_[index] =
      GetModeledCapacity(core_count_) / std::max(cost_scale, kMinCostScale);
  // With few listeners, `listener_cost` is mostly that of standbys, second uplinks and relaying.
  capacities_[index] = std::max(
      listener_count + (GetTargetUtilization(listener_count) - utilization) / listener_cost,
      (1 - utilization / kMinAccurateUtilization) * modeled_capacities_[index] /
          kMaxListenerCostFactor);
  listener_counts_[index] = listener_count;
  utilizations_[index] = utilization;
  // The utilization stops at 1, so only the speed shows the size of a shortage.
  shortage_limits_[index] =
      speed < 1 ? static_cast<uint32_t>(std::max(listener_count * speed * kTargetUtilization, 1.0))
                : UINT32_MAX;
  if (sample_count_ <= kSampleCount / 2) return;
  const size_t count = std::min(sample_count_, kSampleCount);
  capacity_ = ToCapacity(FindMedian(capacities_, count));
  modeled_capacity_ = ToCapacity(FindMedian(modeled_capacities_, count));
  listener_count_ = static_cast<uint32_t>(FindMedian(listener_counts_, count));
  const double median_utilization = FindMedian(utilizations_, kSampleCount);
  // Joins must not resume in each pause between two bursts of speech.
  is_accurate_ = std::ranges::max(utilizations_) >= kMinAccurateUtilization;
  is_saturated_ = median_utilization >= kSaturatedUtilization;
}

uint32_t CapacityEstimator::GetJoinCapacity(double failover_share) const {
  const uint32_t surge_limit =
      std::max(modeled_capacity_, std::min(capacity_, kMaxExtrapolationFactor * listener_count_));
  return std::min(ToCapacity(surge_limit / (1 - failover_share)),
                  is_accurate_ || HasShortage() ? GetCapacity() : UINT32_MAX);
}

}  // namespace localemix
