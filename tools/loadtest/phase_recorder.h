#pragma once

#include "loadtest/emulation_quality.h"
#include "loadtest/host_counters.h"
#include "loadtest/process_monitor.h"
#include "testbed/host_summary.h"

namespace localemix {

// Divides a run at time 0 and at its first and last fault, and measures this host in each phase.
// Times are on the trace's clock.
class PhaseRecorder {
 public:
  PhaseRecorder(const RunPlan& plan, std::span<const int> cores);

  // When EndPhase is due, or kNever. The first call only starts the first phase.
  Duration GetNextTime() const {
    return next_index_ < boundaries_.size() ? boundaries_[next_index_].time : kNever;
  }
  // `mixer_times` is cumulative, and `quality` covers the phase.
  void EndPhase(Duration now, const MixerTimes& mixer_times, const EmulationQuality& quality);

  const std::vector<HostPhase>& GetPhases() const { return phases_; }

 private:
  struct Boundary {
    Duration time{};
    const char* ending_phase = nullptr;
  };

  // Returns cumulative values.
  HostPhase ReadTotals(Duration now, const MixerTimes& mixer_times) const;

  std::vector<int> cores_;
  std::vector<Boundary> boundaries_;
  size_t next_index_ = 0;
  HostPhase totals_;  // At the last boundary.
  std::vector<HostPhase> phases_;
};

}  // namespace localemix
