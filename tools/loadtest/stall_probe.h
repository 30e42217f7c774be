#pragma once

#include <mutex>
#include <thread>

#include "checker/evidence.h"
#include "loadtest/host_counters.h"

namespace localemix {

// Detects from outside the product when this host withholds CPU time. A thread on each core sleeps
// briefly, at a priority above the servers', and records its late wake-ups.
class StallProbe {
 public:
  // Stalls are reported relative to `origin`.
  StallProbe(TimePoint origin, std::span<const int> cores);

  // The share of the cores' time that the hypervisor has taken since construction.
  double MeasureStealPercent() const {
    return (ReadCoreTimes(cores_) - initial_times_).GetStealPercent();
  }
  // Stops the threads. Stalls of different cores may overlap.
  std::vector<HostStall> FinishProbe();

 private:
  void ProbeCore(const std::stop_token& stop_token, int core_index);

  TimePoint origin_;
  std::vector<int> cores_;
  CoreTimes initial_times_ = ReadCoreTimes(cores_);
  std::mutex stalls_mutex_;
  std::vector<HostStall> stalls_;
  std::vector<std::jthread> threads_;
};

Duration GetLongestStall(std::span<const HostStall> stalls);

}  // namespace localemix
