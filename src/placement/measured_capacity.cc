#include "placement/measured_capacity.h"

#include <algorithm>
#include <cmath>

namespace localemix {
namespace {

constexpr float kReportWeight = 0.25F;
// A mixer gets listeners up to the first utilization, and loses them above the second.
constexpr float kLowUtilization = 0.78F;
constexpr float kHighUtilization = 0.87F;
// Above this, one report suffices, and the mixer's own estimate applies.
constexpr float kMaxUtilization = 0.95F;
// A throttled mixer saves the rest by longer routes, which it should not need for long.
constexpr float kThrottledCostShare = 0.75F;
// What standbys, second uplinks and the first voices take, however many listeners follow.
constexpr float kFixedUtilization = 0.15F;
constexpr float kMinBusyUtilization = 0.3F;
// From here on, the cost of a further listener is the mean of the mixer's own.
constexpr float kAccurateUtilization = 0.5F;
constexpr float kMinAccurateFill = 0.8F;
// Of a mixer's listeners, in one solve. One that is far behind measures almost no capacity.
constexpr float kMinKeptShare = 0.4F;
constexpr int kMinBackoffSolveCount = 30;
constexpr int kMaxBackoffSolveCount = 240;

}  // namespace

bool HasAccurateCapacity(const MixerReport& report) {
  return report.measured_capacity > 0 &&
         static_cast<float>(report.listener_count) >=
             kMinAccurateFill * static_cast<float>(report.measured_capacity);
}

void MeasuredCapacity::AddReport(const MixerReport& report) {
  const float weight = std::exchange(has_report_, true) ? kReportWeight : 1;
  const float cost_share =
      report.overload_level == OverloadLevel::kThrottled ? kThrottledCostShare : 1;
  utilization_ = std::lerp(utilization_, std::min(report.utilization / cost_share, 1.0F), weight);
  listener_count_ = std::lerp(listener_count_, static_cast<float>(report.listener_count), weight);
}

bool MeasuredCapacity::IsBusy() const {
  return utilization_ >= kMinBusyUtilization && listener_count_ >= 1;
}

std::pair<float, float> MeasuredCapacity::EstimateBounds(const MixerReport& report,
                                                         float typical_cost) const {
  const auto reported_capacity = static_cast<float>(report.measured_capacity);
  float low = typical_cost > 0 ? 0 : reported_capacity;
  float high = kUnlimitedCount;
  if (typical_cost > 0 && utilization_ > 0) {
    const float own_cost = (utilization_ - std::min(kFixedUtilization, utilization_ / 3)) /
                           std::max(listener_count_, 1.0F);
    const float expected_cost =
        typical_cost / static_cast<float>(std::max(report.thread_count, 1U));
    const float accuracy = std::min(utilization_ / kAccurateUtilization, 1.0F);
    const float slope =
        std::lerp(1 / std::min(own_cost, expected_cost), 1 / own_cost, accuracy * accuracy);
    low = listener_count_ + (kLowUtilization - utilization_) * slope;
    high = listener_count_ + (kHighUtilization - utilization_) * slope;
  } else if (!HasAccurateCapacity(report)) {
    low = kUnlimitedCount;
  }
  if (report.overload_level >= OverloadLevel::kSaturated || report.utilization > kMaxUtilization) {
    low = 0;
    if (HasAccurateCapacity(report)) high = std::min(high, reported_capacity);
  }
  return {std::min(low, high), high};
}

void MeasuredCapacity::UpdateLimit(const MixerReport& report, float typical_cost, bool can_shed) {
  if (report.measured_capacity == 0) {
    limit_ = kUnlimitedCount;
    return;
  }
  const auto [low, high] = EstimateBounds(report, typical_cost);
  const auto listener_count = static_cast<float>(report.listener_count);
  const float upper_bound = std::max(high, kMinKeptShare * listener_count);
  if (++solve_count_since_shedding_ > 2 * kMaxBackoffSolveCount) {
    has_shed_ = has_risen_ = false;
    solve_count_since_shedding_ = backoff_solve_count_ = 0;
  }
  if (can_shed && upper_bound < limit_) {
    limit_ = upper_bound;
    if (limit_ >= listener_count) return;
    if (std::exchange(has_risen_, false))
      backoff_solve_count_ =
          std::clamp(2 * backoff_solve_count_, kMinBackoffSolveCount, kMaxBackoffSolveCount);
    has_shed_ = true;
    solve_count_since_shedding_ = 0;
  } else if (low > limit_ && solve_count_since_shedding_ >= backoff_solve_count_) {
    limit_ = low;
    has_risen_ = has_shed_;
  }
}

}  // namespace localemix
