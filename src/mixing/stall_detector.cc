#include "mixing/stall_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace localemix {
namespace {

// Each poll of a mixer at four times its capacity adds this much lag.
constexpr Duration kMinStall = 30ms;
constexpr double kSaturatedUtilization = 0.95;
// The same work takes up to twice as long when other tenants of the host become busy.
constexpr double kMinOverloadUtilization = kSaturatedUtilization / 2;
// The utilization of an idle mixer says nothing about the cost of its work.
constexpr double kMinReferenceUtilization = 0.15;
// Added to each count, because a small mixer's time goes mostly to fixed costs.
constexpr double kCountOffset = 32;

double GetGrowth(size_t count, double mean_count) {
  return std::max(1.0, (static_cast<double>(count) + kCountOffset) / (mean_count + kCountOffset));
}

}  // namespace

void StallDetector::SetLag(Duration lag) {
  const Duration increase = lag - std::exchange(lag_, lag);
  stall_lag_ = std::min(lag, stall_lag_ + (increase > kMinStall ? increase : Duration{}));
  has_lagged_ |= lag > kMaxHarmlessLag;
}

void StallDetector::AddSample(double utilization, size_t listener_count, size_t speaker_count,
                              double weight) {
  if (std::exchange(has_lagged_, false) || utilization > kSaturatedUtilization || weight == 0)
    return;
  total_weight_ = std::lerp(total_weight_, 1.0, weight);
  const double share = weight / total_weight_;
  utilization_ = std::lerp(utilization_, utilization, share);
  listener_count_ = std::lerp(listener_count_, static_cast<double>(listener_count), share);
  speaker_count_ = std::lerp(speaker_count_, static_cast<double>(speaker_count), share);
}

// No cost grows faster than the number of pairs.
bool StallDetector::MayOverload(size_t listener_count, size_t speaker_count) const {
  const double growth =
      GetGrowth(listener_count, listener_count_) * GetGrowth(speaker_count, speaker_count_);
  return std::max(utilization_, kMinReferenceUtilization) * growth >= kMinOverloadUtilization;
}

}  // namespace localemix
