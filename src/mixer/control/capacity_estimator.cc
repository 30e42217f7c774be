#include "mixer/control/capacity_estimator.h"

#include <algorithm>
#include <cmath>

#include "mixing/slot_budget.h"

namespace localemix {
namespace {

// The busy time is divided among this many more listeners for each core, so that an empty mixer
// admits some.
constexpr double kInitialListenerCount = 8;
constexpr double kMinAccurateUtilization = 0.75;
constexpr double kMinUtilization = 1e-6;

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

}  // namespace

void CapacityEstimator::AddSample(double utilization, uint32_t listener_count, double speed) {
  const double listener_cost =
      std::max(utilization, kMinUtilization) /
      (listener_count + kInitialListenerCount * static_cast<double>(core_count_));
  const size_t index = sample_count_++ % kSampleCount;
  capacities_[index] =
      listener_count + (GetTargetUtilization(listener_count) - utilization) / listener_cost;
  utilizations_[index] = utilization;
  // The utilization stops at 1, so only the speed shows the size of a shortage.
  shortage_limits_[index] =
      speed < 1 ? static_cast<uint32_t>(std::max(listener_count * speed * kTargetUtilization, 1.0))
                : UINT32_MAX;
  if (sample_count_ <= kSampleCount / 2) return;
  const double capacity = FindMedian(capacities_, std::min(sample_count_, kSampleCount));
  capacity_ = static_cast<uint32_t>(std::clamp<double>(capacity, 1, UINT32_MAX));
  const double median_utilization = FindMedian(utilizations_, kSampleCount);
  // Joins must not resume in each pause between two bursts of speech.
  is_accurate_ = std::ranges::max(utilizations_) >= kMinAccurateUtilization;
  is_saturated_ = median_utilization >= kSaturatedUtilization;
}

}  // namespace localemix
