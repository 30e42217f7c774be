#include "loadtest/stall_probe.h"

#include "loadtest/core_reservation.h"
#include "loadtest/emulator_thread.h"
#include "net/clock.h"

namespace localemix {
namespace {

// The length of each sleep. It is also the error bound of a stall's start, and the shortest stall.
constexpr Duration kProbeInterval = 4ms;

}  // namespace

StallProbe::StallProbe(TimePoint origin, std::span<const int> cores)
    : origin_(origin), cores_(cores.begin(), cores.end()) {
  for (const int index : cores) {
    threads_.emplace_back([this, index](const std::stop_token& token) { ProbeCore(token, index); });
  }
}

std::vector<HostStall> StallProbe::FinishProbe() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  return std::move(stalls_);
}

void StallProbe::ProbeCore(const std::stop_token& stop_token, int core_index) {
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

Duration GetLongestStall(std::span<const HostStall> stalls) {
  Duration longest{};
  for (const HostStall& stall : stalls) longest = std::max(longest, stall.GetLength());
  return longest;
}

}  // namespace localemix
