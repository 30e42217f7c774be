#pragma once

#include <sys/types.h>

#include <map>

#include "checker/evidence.h"
#include "loadtest/host_counters.h"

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

// Summed over the threads of all mixers.
struct MixerTimes {
  Duration running{};
  Duration system{};  // A part of `running`.
  Duration queued{};
};

// Measures mixer processes from outside, across their restarts.
class ProcessMonitor {
 public:
  // Call a few times a second. The process may run for `cpu_share` of the time.
  void SampleProcess(Duration time, NodeId mixer_id, pid_t process_id, double cpu_share);

  const MixerTimes& GetTimes() const { return times_; }
  const ProcessPeaks& GetPeaks() const { return peaks_; }
  const std::vector<MixerOverload>& GetOverloads() const { return overloads_; }

 private:
  struct Sample {
    pid_t process_id = 0;
    Duration time{};
    Duration system_time{};
    std::map<pid_t, ThreadTimes> threads;
  };

  static Sample ReadSample(Duration time, pid_t process_id);

  std::map<NodeId, Sample> samples_;
  MixerTimes times_;
  ProcessPeaks peaks_;
  std::vector<MixerOverload> overloads_;
};

}  // namespace localemix
