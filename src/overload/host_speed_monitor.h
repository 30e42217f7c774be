#pragma once

namespace localemix {

// Detects a host that takes several times as long for the same work as the other hosts do. A mixer
// that is busy with a crowd is not slow, because the crowd would overload its successor too.
class HostSpeedMonitor {
 public:
  // Call about every 100 ms. `utilization` is the measured busy share of that time, and
  // `modeled_utilization` is what EstimateMixerCost gives for the work done in it.
  // `peer_cost_scale` is the typical GetCostScale of the other mixers.
  void AddSample(double utilization, double modeled_utilization, double peer_cost_scale);

  // The recent busy time, as a multiple of the modeled one.
  double GetCostScale() const { return cost_scale_; }
  bool IsSlow() const { return recovery_sample_count_ > 0; }

 private:
  double cost_scale_ = 1;
  double slow_utilization_sum_ = 0;  // Over the consecutive samples that were slow and busy.
  int recovery_sample_count_ = 0;    // Consecutive fast samples until IsSlow is false.
};

}  // namespace localemix
