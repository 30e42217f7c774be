#include "overload/frame_shedder.h"

#include <algorithm>
#include <cmath>

namespace localemix {
namespace {

// Below this median, fewer frames would not help: the host has stalled, or one core is slow.
constexpr double kMinSheddingUtilization = 0.85;
constexpr size_t kMinSlowSampleCount = 3;  // A stall slows one or two.
// In a crowd, refusals soon end a lag and spare the nearest voices, and each shed run costs a
// CrowdUpdate for every listener. So its median loss must reach this.
constexpr double kMinCrowdLoss = 0.3;
// The admitted share falls by this part of the time that the mixes have lost in a sample. They get
// only the time that the input leaves, so that loss overstates the shortage.
constexpr double kShortageGain = 0.15;
// It rises by this part of the idle time, but not during a shortage with this late share.
constexpr double kIdleGain = 0.5;
constexpr double kMaxLateShare = 0.2;
constexpr double kMinRise = 0.01;  // A full core may still keep up with more.
constexpr double kMinAdmittedShare = 0.125;

}  // namespace

bool FrameShedder::HasShortage(const LoadSample& sample) const {
  const bool is_refusing = sample.core_level >= OverloadLevel::kSaturated;
  return utilizations_.FindMedian() >= kMinSheddingUtilization &&
         (is_refusing ? losses_.FindMedian() >= kMinCrowdLoss
                      : slow_samples_.count() >= kMinSlowSampleCount);
}

void FrameShedder::AddSample(const LoadSample& sample, bool has_lasting_queue) {
  const double loss = has_lasting_queue ? 1 : 1 - sample.speed;
  utilizations_.AddSample(sample.active_utilization);
  losses_.AddSample(loss);
  (slow_samples_ <<= 1)[0] = loss > 0;
  const bool has_shortage = HasShortage(sample);
  if (has_shortage && loss > 0) {
    admitted_share_ -= kShortageGain * loss;
  } else if (!has_shortage || sample.late_share < kMaxLateShare) {
    admitted_share_ += kIdleGain * (1 - sample.active_utilization) + kMinRise;
  }
  admitted_share_ = std::clamp(admitted_share_, kMinAdmittedShare, 1.0);
}

uint32_t FrameShedder::GetShedCount() const {
  return static_cast<uint32_t>(std::lround((1 - admitted_share_) * kSheddingPeriod));
}

}  // namespace localemix
