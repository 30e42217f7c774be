#pragma once

#include <algorithm>
#include <cmath>

#include "mixing/mix_engine.h"

namespace localemix {

// Times libopus with `config` for a few milliseconds. Returns this host's CPU time as a multiple
// of EstimateMixerCost. It uses the fastest repetition, so other processes do not inflate it.
// The batch encoder would measure the width of the vectors, on which little of a mixer depends.
double MeasureCostScale(const MixEngineConfig& config);

// Limits the capacity of a mixer on a slow host, so that players who join in silence still fit when
// they talk. On other hosts, the configured capacity and the measured load suffice.
class CapacityCalibration {
 public:
  explicit CapacityCalibration(size_t thread_count) : thread_count_(thread_count) {}

  // Takes a result of MeasureCostScale. Noise only raises those, so the lowest one counts.
  void AddMeasurement(double cost_scale) { cost_scale_ = std::min(cost_scale_, cost_scale); }

  bool IsHostSlow() const;
  // GetCheerCapacity, divided by the host's slowdown. UINT32_MAX unless IsHostSlow.
  uint32_t GetCapacity() const;

 private:
  size_t thread_count_;
  double cost_scale_ = INFINITY;
};

}  // namespace localemix
