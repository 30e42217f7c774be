#include "loadtest/process_monitor.h"

#include "testbed/resource_usage.h"

namespace localemix {
namespace {

// The kernel's counters are too coarse for a shorter interval.
constexpr Duration kMinSampleInterval = 100ms;

}  // namespace

void ProcessMonitor::SampleProcess(Duration time, NodeId mixer_id, pid_t process_id,
                                   double cpu_share) {
  const Sample sample = ReadSample(time, process_id);
  Sample previous = std::exchange(samples_[mixer_id], sample);
  if (previous.process_id != process_id) previous = {.time = previous.time};
  times_.system += std::max(sample.system_time - previous.system_time, 0us);
  const uint64_t resident_bytes = ReadResidentBytes(process_id);
  const float seconds = ToSeconds(std::max(time - previous.time, kMinSampleInterval));

  bool is_overloaded = false;
  for (const auto& [thread_id, times] : sample.threads) {
    const bool is_new = !previous.threads.contains(thread_id);
    const Duration running_time = times.running - previous.threads[thread_id].running;
    const Duration queued_time = times.queued - previous.threads[thread_id].queued;
    times_.running += running_time;
    times_.queued += queued_time;
    if (is_new) continue;
    peaks_.MergeFrom(
        {resident_bytes, ToSeconds(running_time) / seconds, ToSeconds(queued_time) / seconds});
    is_overloaded |=
        ToSeconds(running_time + queued_time) > kOverloadUtilization * cpu_share * seconds;
  }
  if (is_overloaded) overloads_.push_back({mixer_id, previous.time, time});
}

ProcessMonitor::Sample ProcessMonitor::ReadSample(Duration time, pid_t process_id) {
  Sample sample{process_id, time, ReadSystemTime(process_id)};
  for (const pid_t thread_id : ListThreadIds(process_id))
    sample.threads[thread_id] = ReadThreadTimes(process_id, thread_id);
  return sample;
}

}  // namespace localemix
