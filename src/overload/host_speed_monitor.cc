#include "overload/host_speed_monitor.h"

#include <algorithm>
#include <cmath>

namespace localemix {
namespace {

// Above the error of the cost model and the differences between CPUs.
constexpr double kMaxSlowdown = 4;
// Below this, even a slow host has the time for a burst of speech.
constexpr double kMinUtilization = 0.25;
// A stall inflates at most two samples.
constexpr double kMaxSlowUtilizationSum = 2;
constexpr int kRecoverySampleCount = 10;
constexpr double kSmoothingFactor = 0.2;

}  // namespace

void HostSpeedMonitor::AddSample(double utilization, double modeled_utilization,
                                 double peer_cost_scale) {
  if (modeled_utilization <= 0) return;
  const double cost_scale = utilization / modeled_utilization;
  cost_scale_ = std::lerp(cost_scale_, cost_scale, kSmoothingFactor);
  // The model overestimates idle mixers, so their lower scale says nothing about a busy one.
  const bool is_slow = cost_scale > kMaxSlowdown * std::max(peer_cost_scale, 1.0);
  slow_utilization_sum_ =
      is_slow && utilization >= kMinUtilization ? slow_utilization_sum_ + utilization : 0;
  if (slow_utilization_sum_ > kMaxSlowUtilizationSum || (IsSlow() && is_slow)) {
    recovery_sample_count_ = kRecoverySampleCount;
  } else if (IsSlow()) {
    --recovery_sample_count_;
  }
}

}  // namespace localemix
