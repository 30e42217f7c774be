#include "loadtest/process_monitor.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "net/clock.h"
#include "testbed/resource_usage.h"

namespace localemix {
namespace {

// The kernel's counters are too coarse for a shorter interval.
constexpr Duration kMinSampleInterval = 100ms;

// Returns zeros if the process has exited.
std::array<uint64_t, 2> ReadLeadingNumbers(pid_t process_id, std::string_view file_name) {
  std::array<uint64_t, 2> numbers{};
  std::ifstream(fmt::format("/proc/{}/{}", process_id, file_name)) >> numbers[0] >> numbers[1];
  return numbers;
}

}  // namespace

void ProcessMonitor::SampleProcess(Duration time, NodeId mixer_id, pid_t process_id) {
  clockid_t cpu_clock = 0;
  timespec cpu_time{};
  if (clock_getcpuclockid(process_id, &cpu_clock) != 0 ||
      clock_gettime(cpu_clock, &cpu_time) != 0) {
    return;
  }
  const auto [running_ns, queued_ns] = ReadLeadingNumbers(process_id, "schedstat");
  const auto [virtual_pages, resident_pages] = ReadLeadingNumbers(process_id, "statm");
  const Sample sample{process_id, time, FromTimespec(cpu_time), Duration{running_ns / 1000},
                      Duration{queued_ns / 1000}};
  const Sample previous = std::exchange(samples_[mixer_id], sample);
  if (previous.process_id != process_id) {
    cpu_time_ += sample.cpu_time;
    return;
  }
  cpu_time_ += sample.cpu_time - previous.cpu_time;
  const float seconds = ToSeconds(std::max(time - previous.time, kMinSampleInterval));
  const float running_share = ToSeconds(sample.running_time - previous.running_time) / seconds;
  const float queued_share = ToSeconds(sample.queued_time - previous.queued_time) / seconds;
  peaks_.MergeFrom({resident_pages * sysconf(_SC_PAGESIZE), running_share, queued_share});
  if (running_share + queued_share > kOverloadUtilization) {
    overloads_.push_back({mixer_id, previous.time, time});
  }
}

}  // namespace localemix
