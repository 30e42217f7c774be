#include "loadtest/host_counters.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace localemix {
namespace {

Duration FromTicks(int64_t tick_count) { return tick_count * Duration{1s} / sysconf(_SC_CLK_TCK); }

template <size_t kCount>
std::array<int64_t, kCount> ReadNumbers(std::istream&& input) {
  std::array<int64_t, kCount> numbers{};
  for (int64_t& number : numbers) input >> number;
  return numbers;
}

}  // namespace

double CoreTimes::GetStealPercent() const {
  return 100 * ToMilliseconds(steal) /
         ToMilliseconds(std::max(busy + steal + disk_wait + idle, 1us));
}

CoreTimes ReadCoreTimes(std::span<const int> cores) {
  CoreTimes times;
  std::ifstream file("/proc/stat");
  // The first line has the sum over all cores.
  std::string line;
  std::getline(file, line);
  while (std::getline(file, line) && line.starts_with("cpu")) {
    const auto [core, user, nice, system, idle, disk_wait, irq, soft_irq, steal] =
        ReadNumbers<9>(std::istringstream(line.substr(3)));
    if (std::ranges::count(cores, core) == 0) continue;
    times.busy += FromTicks(user + nice + system + irq + soft_irq);
    times.steal += FromTicks(steal);
    times.disk_wait += FromTicks(disk_wait);
    times.idle += FromTicks(idle);
  }
  return times;
}

std::vector<pid_t> ListThreadIds(pid_t process_id) {
  namespace fs = std::filesystem;
  std::vector<pid_t> thread_ids;
  std::error_code error;
  for (fs::directory_iterator thread(fmt::format("/proc/{}/task", process_id), error);
       thread != fs::end(thread); thread.increment(error)) {
    thread_ids.push_back(std::stoi(thread->path().filename()));
  }
  return thread_ids;
}

std::string ReadThreadName(pid_t process_id, pid_t thread_id) {
  std::string name;
  std::ifstream(fmt::format("/proc/{}/task/{}/comm", process_id, thread_id)) >> name;
  return name;
}

ThreadTimes ReadThreadTimes(pid_t process_id, pid_t thread_id) {
  const auto [running_ns, queued_ns] = ReadNumbers<2>(
      std::ifstream(fmt::format("/proc/{}/task/{}/schedstat", process_id, thread_id)));
  return {Duration{running_ns / 1000}, Duration{queued_ns / 1000}};
}

Duration ReadSystemTime(pid_t process_id) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process_id)), line);
  // The name ends in ") ", and a letter follows. Then come the fields 4 to 15 of proc(5).
  const size_t name_end = line.rfind(')');
  if (name_end == std::string::npos) return {};
  return FromTicks(ReadNumbers<12>(std::istringstream(line.substr(name_end + 3))).back());
}

uint64_t ReadResidentBytes(pid_t process_id) {
  return ReadNumbers<2>(std::ifstream(fmt::format("/proc/{}/statm", process_id))).back() *
         sysconf(_SC_PAGESIZE);
}

uint64_t ReadUdpDropCount() {
  std::ifstream file("/proc/net/snmp");
  // Each protocol has a line of names and a line of values.
  for (std::string names, values; std::getline(file, names) && std::getline(file, values);) {
    if (!names.starts_with(
            "Udp: InDatagrams NoPorts InErrors OutDatagrams RcvbufErrors SndbufErrors"))
      continue;
    const auto counts = ReadNumbers<6>(std::istringstream(values.substr(4)));
    return counts[4] + counts[5];
  }
  return 0;
}

}  // namespace localemix
