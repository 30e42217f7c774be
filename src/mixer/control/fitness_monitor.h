#pragma once

namespace localemix {

// Decides whether a mixer is unfit: whether its host takes several times as long for the same work
// as the other hosts do. Such a mixer is relieved of every role. A mixer that is busy with a crowd
// stays fit, because the crowd would overload its successor too.
class FitnessMonitor {
 public:
  // Call about every 100 ms. `utilization` is the measured busy share of that time, and
  // `modeled_utilization` is what EstimateMixerCost gives for the work done in it.
  // `peer_cost_scale` is the typical GetCostScale of the other mixers.
  void AddSample(double utilization, double modeled_utilization, double peer_cost_scale);

  // The recent busy time, as a multiple of the modeled one.
  double GetCostScale() const { return cost_scale_; }
  bool IsUnfit() const { return remaining_probation_samples_ > 0; }

 private:
  double cost_scale_ = 1;
  double slow_utilization_sum_ = 0;      // Over the consecutive samples that were slow and busy.
  int remaining_probation_samples_ = 0;  // Consecutive fast samples until the mixer is fit again.
};

}  // namespace localemix
