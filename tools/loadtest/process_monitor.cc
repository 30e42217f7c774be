#include "loadtest/process_monitor.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "net/clock.h"
#include "testbed/resource_usage.h"

namespace localemix {
namespace {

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
  max_resident_bytes_ = std::max(max_resident_bytes_, resident_pages * sysconf(_SC_PAGESIZE));

  const Sample sample{process_id, time, FromTimespec(cpu_time),
                      Duration{(running_ns + queued_ns) / 1000}};
  const Sample previous = std::exchange(samples_[mixer_id], sample);
  if (previous.process_id != process_id) {
    cpu_time_ += sample.cpu_time;
    return;
  }
  cpu_time_ += sample.cpu_time - previous.cpu_time;
  if (sample.runnable_time - previous.runnable_time >
      kOverloadUtilization * (time - previous.time)) {
    overloads_.push_back({mixer_id, previous.time, time});
  }
}

}  // namespace localemix
