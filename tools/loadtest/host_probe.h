#pragma once

#include <mutex>
#include <thread>

#include "checker/evidence.h"

namespace localemix {

// Detects from outside the product when this host withholds CPU time. A thread on each core sleeps
// briefly, at a priority above the servers', and records its late wake-ups.
class HostProbe {
 public:
  // Stalls are reported relative to `origin`.
  HostProbe(TimePoint origin, std::span<const int> cores);

  // The share of all cores' time that the hypervisor has taken since construction.
  double MeasureStealPercent() const;
  // Stops the threads. Stalls of different cores may overlap.
  std::vector<HostStall> FinishProbe();

 private:
  struct CpuTicks {
    uint64_t total = 0;
    uint64_t stolen = 0;
  };

  static CpuTicks ReadCpuTicks();
  void ProbeCore(const std::stop_token& stop_token, int core_index);

  TimePoint origin_;
  CpuTicks initial_ticks_ = ReadCpuTicks();
  std::mutex stalls_mutex_;
  std::vector<HostStall> stalls_;
  std::vector<std::jthread> threads_;
};

}  // namespace localemix
