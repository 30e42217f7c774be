#include "loadtest/host_probe.h"

#include <fstream>

#include "loadtest/core_reservation.h"
#include "loadtest/emulator_thread.h"

namespace localemix {
namespace {

// The length of each sleep. It is also the error bound of a stall's start, and the shortest stall.
constexpr Duration kProbeInterval = 4ms;

}  // namespace

HostProbe::HostProbe(TimePoint origin, std::span<const int> cores) : origin_(origin) {
  for (const int index : cores) {
    threads_.emplace_back([this, index](const std::stop_token& token) { ProbeCore(token, index); });
  }
}

double HostProbe::MeasureStealPercent() const {
  const CpuTicks ticks = ReadCpuTicks();
  return 100.0 * static_cast<double>(ticks.stolen - initial_ticks_.stolen) /
         static_cast<double>(std::max<uint64_t>(ticks.total - initial_ticks_.total, 1));
}

std::vector<HostStall> HostProbe::FinishProbe() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  return std::move(stalls_);
}

HostProbe::CpuTicks HostProbe::ReadCpuTicks() {
  // The first line has "cpu", then user, nice, system, idle, iowait, irq, softirq and steal.
  constexpr int kColumnCount = 8;
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  CpuTicks ticks;
  for (int column = 0; column < kColumnCount && file >> ticks.stolen; ++column)
    ticks.total += ticks.stolen;
  return ticks;
}

void HostProbe::ProbeCore(const std::stop_token& stop_token, int core_index) {
  PrioritizeThread("probe");
  SetThreadCores({&core_index, 1});
  for (TimePoint now = ReadClock(); !stop_token.stop_requested();) {
    const TimePoint deadline = now + kProbeInterval;
    SleepUntil(deadline);
    now = ReadClock();
    if (now - deadline < kProbeInterval) continue;
    const std::lock_guard lock(stalls_mutex_);
    stalls_.push_back({deadline - origin_, now - origin_});
  }
}

}  // namespace localemix
