#include "loadtest/process_monitor.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "testbed/resource_usage.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;

// The kernel's counters are too coarse for a shorter interval.
constexpr Duration kMinSampleInterval = 100ms;

// Returns zeros if the process has exited.
std::array<uint64_t, 2> ReadLeadingNumbers(const fs::path& file) {
  std::array<uint64_t, 2> numbers{};
  std::ifstream(file) >> numbers[0] >> numbers[1];
  return numbers;
}

}  // namespace

void ProcessMonitor::SampleProcess(Duration time, NodeId mixer_id, pid_t process_id,
                                   double cpu_share) {
  const Sample sample = ReadSample(time, process_id);
  Sample previous = std::exchange(samples_[mixer_id], sample);
  if (previous.process_id != process_id) previous.threads.clear();
  const uint64_t resident_bytes =
      ReadLeadingNumbers(fmt::format("/proc/{}/statm", process_id))[1] * sysconf(_SC_PAGESIZE);
  const float seconds = ToSeconds(std::max(time - previous.time, kMinSampleInterval));

  bool is_overloaded = false;
  for (const auto& [thread_id, times] : sample.threads) {
    const bool is_new = !previous.threads.contains(thread_id);
    const Duration running_time = times.running - previous.threads[thread_id].running;
    const Duration queued_time = times.queued - previous.threads[thread_id].queued;
    cpu_time_ += running_time;
    if (is_new) continue;
    peaks_.MergeFrom(
        {resident_bytes, ToSeconds(running_time) / seconds, ToSeconds(queued_time) / seconds});
    is_overloaded |=
        ToSeconds(running_time + queued_time) > kOverloadUtilization * cpu_share * seconds;
  }
  if (is_overloaded) overloads_.push_back({mixer_id, previous.time, time});
}

ProcessMonitor::Sample ProcessMonitor::ReadSample(Duration time, pid_t process_id) {
  Sample sample{process_id, time};
  std::error_code error;
  for (fs::directory_iterator thread(fmt::format("/proc/{}/task", process_id), error);
       thread != fs::end(thread); thread.increment(error)) {
    const auto [running_ns, queued_ns] = ReadLeadingNumbers(thread->path() / "schedstat");
    sample.threads[thread->path().filename()] = {Duration{running_ns / 1000},
                                                 Duration{queued_ns / 1000}};
  }
  return sample;
}

}  // namespace localemix
