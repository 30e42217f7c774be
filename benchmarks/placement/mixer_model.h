#pragma once

#include "base/random.h"
#include "map/reports.h"
#include "overload/sample_window.h"
#include "protocol/member.h"

namespace localemix {

struct HostModelConfig {
  // The listeners who keep a typical mixer busy all the time. With 0, mixers report no load and
  // grant every handover.
  double saturation_count = 0;
  double slow_host_share = 0;  // Those that lose a changing part of their CPU time, about half.
};

// What a mixer has served in one step.
struct MixerDemand {
  uint32_t listener_count = 0;
  uint32_t voice_count = 0;
  uint32_t pair_count = 0;
};

// A mixer reduced to its CPU time, its report and its rules for granting listeners.
class MixerModel {
 public:
  MixerModel(const HostModelConfig& config, const Member& member);

  // Call once in each step.
  void UpdateLoad(const MixerDemand& load);
  // Both count the listener if they return true.
  bool GrantJoin();
  bool GrantHandover();

  const MixerReport& GetReport() const { return report_; }
  // What its queues add to the delay of its listeners' pairs.
  Duration GetQueueDelay() const;

 private:
  bool ReserveListener(double max_count);

  HostModelConfig config_;
  uint32_t capacity_;
  Random random_;
  bool is_slow_;
  double speed_ = 1;
  double noise_ = 0;
  SampleWindow<double, 8> capacities_;
  uint32_t reserved_count_ = 0;
  MixerReport report_;
};

}  // namespace localemix
