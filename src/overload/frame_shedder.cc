#include "overload/frame_shedder.h"

#include <algorithm>
#include <cmath>

namespace localemix {
namespace {

// Of the busiest core. Below this median, fewer frames would not help: the host has stalled.
constexpr double kMinSheddingUtilization = 0.85;
// The admitted share falls by this part of the time that the mixes have lost in a sample. They get
// only the time that the input leaves, so that loss overstates the shortage.
constexpr double kShortageGain = 0.15;
// It rises by this part of the idle time, unless the cores are late for this share of the time.
constexpr double kIdleGain = 0.5;
constexpr double kMaxLateShare = 0.2;
constexpr double kMinRise = 0.005;  // A full core may still keep up with more.
constexpr double kMinAdmittedShare = 0.125;

}  // namespace

void FrameShedder::AddSample(const LoadSample& sample, bool has_lasting_queue) {
  const double loss = has_lasting_queue ? 1 : 1 - sample.speed;
  utilizations_.AddSample(sample.max_utilization);
  // A stall slows one sample.
  const bool is_recurring = admitted_share_ < 1 || losses_.FindMax() > 0;
  losses_.AddSample(loss);
  if (loss > 0 && is_recurring && utilizations_.FindMedian() >= kMinSheddingUtilization) {
    admitted_share_ -= kShortageGain * loss;
  } else if (sample.late_share < kMaxLateShare ||
             sample.max_utilization < kMinSheddingUtilization) {
    admitted_share_ += kIdleGain * (1 - sample.max_utilization) + kMinRise;
  }
  admitted_share_ = std::clamp(admitted_share_, kMinAdmittedShare, 1.0);
}

uint32_t FrameShedder::GetShedCount() const {
  return static_cast<uint32_t>(std::lround((1 - admitted_share_) * kSheddingPeriod));
}

}  // namespace localemix
