#pragma once

#include <algorithm>
#include <cmath>

#include "mixing/mix_engine.h"

namespace localemix {

// Times libopus with `config` for a few milliseconds. Returns this host's CPU time as a multiple
// of EstimateMixerCost. It uses the fastest repetition, so other processes do not inflate it.
// The batch encoder would measure the width of the vectors, on which little of a mixer depends.
double MeasureCostScale(const MixEngineConfig& config);

// Finds MixerConfig::host_speed, so that players who join in silence still fit when they talk.
class CapacityCalibration {
 public:
  // `cpu_quota` is in cores, as from ReadCpuQuota.
  explicit CapacityCalibration(size_t thread_count, double cpu_quota = INFINITY)
      : cpu_share_(std::min(cpu_quota / static_cast<double>(thread_count), 1.0)) {}

  // Takes a result of MeasureCostScale. Noise only raises those, so the lowest one counts.
  void AddMeasurement(double cost_scale) { cost_scale_ = std::min(cost_scale_, cost_scale); }

  bool IsHostSlow() const;
  double GetHostSpeed() const { return cpu_share_ / (IsHostSlow() ? cost_scale_ : 1); }

 private:
  double cpu_share_;  // Of a core, for each thread.
  double cost_scale_ = INFINITY;
};

}  // namespace localemix
