#pragma once

#include <sys/types.h>

#include <map>

#include "checker/evidence.h"

namespace localemix {

// The highest values of any mixer in any sample.
struct ProcessPeaks {
  uint64_t resident_bytes = 0;
  float running_share = 0;  // Of the time of one thread.
  float queued_share = 0;   // A thread waited for a core, so the machine was too busy.
  LOCALEMIX_FIELDS(resident_bytes, running_share, queued_share)

  void MergeFrom(const ProcessPeaks& other) {
    resident_bytes = std::max(resident_bytes, other.resident_bytes);
    running_share = std::max(running_share, other.running_share);
    queued_share = std::max(queued_share, other.queued_share);
  }
};

// Measures mixer processes from outside, across their restarts.
class ProcessMonitor {
 public:
  // Call a few times a second. The process may run for `cpu_share` of the time.
  void SampleProcess(Duration time, NodeId mixer_id, pid_t process_id, double cpu_share);

  // Of all mixers, with system time.
  Duration GetCpuTime() const { return cpu_time_; }
  const ProcessPeaks& GetPeaks() const { return peaks_; }
  const std::vector<MixerOverload>& GetOverloads() const { return overloads_; }

 private:
  struct ThreadTimes {
    Duration running{};
    Duration queued{};
  };
  struct Sample {
    pid_t process_id = 0;
    Duration time{};
    std::map<std::string, ThreadTimes> threads;  // By thread ID.
  };

  static Sample ReadSample(Duration time, pid_t process_id);

  std::map<NodeId, Sample> samples_;
  Duration cpu_time_{};
  ProcessPeaks peaks_;
  std::vector<MixerOverload> overloads_;
};

}  // namespace localemix
