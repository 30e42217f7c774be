#pragma once

#include <sys/types.h>

#include <map>

#include "checker/evidence.h"

namespace localemix {

// Measures mixer processes from outside, across their restarts.
class ProcessMonitor {
 public:
  // Call a few times a second, and just before killing the process.
  void SampleProcess(Duration time, NodeId mixer_id, pid_t process_id);

  // Of all mixers, with system time.
  Duration GetCpuTime() const { return cpu_time_; }
  uint64_t GetMaxResidentBytes() const { return max_resident_bytes_; }
  const std::vector<MixerOverload>& GetOverloads() const { return overloads_; }

 private:
  struct Sample {
    pid_t process_id = 0;
    Duration time{};
    Duration cpu_time{};
    Duration runnable_time{};  // Of the main thread.
  };

  std::map<NodeId, Sample> samples_;
  Duration cpu_time_{};
  uint64_t max_resident_bytes_ = 0;
  std::vector<MixerOverload> overloads_;
};

}  // namespace localemix
