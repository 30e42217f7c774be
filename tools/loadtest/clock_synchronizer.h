#pragma once

#include "loadtest/host_layout.h"
#include "loadtest/run_clock.h"
#include "protocol/clock_sync.h"

namespace localemix {

// Keeps this host's RunClock in step with the first host's. The samples of each other host must
// stay on one thread. Their stamps are on the first host's RunClock, and on each other host's own
// clock.
class ClockSynchronizer {
 public:
  // The first host answers every sample, within the packet rate that its network allows.
  static constexpr Duration kSampleInterval = 200ms;

  ClockSynchronizer(const HostConfig& config, RunClock& clock)
      : config_(config), clock_(clock), syncs_(config.addresses.size()) {}

  LinkTiming MakeSample(size_t host_index) const;
  void ReceiveSample(size_t host_index, TimePoint arrival, const LinkTiming& timing);

  // Waits until the clock is synchronized. From then on it is slewed, not stepped.
  Result<> LockClock();
  // The bound on this host's offset from the first, since LockClock.
  Duration GetMaxError() const { return max_error_; }

 private:
  TimePoint ToStamp(TimePoint host_time) const {
    return config_.index == 0 ? TimePoint{clock_.FromHostTime(host_time)} : host_time;
  }

  const HostConfig& config_;
  RunClock& clock_;
  std::vector<ClockSync> syncs_;  // By host.
  TimePoint sample_time_{};
  std::atomic<Duration> error_{};  // The bound at `sample_time_`.
  std::atomic<int> sample_count_ = 0;
  std::atomic<bool> is_locked_ = false;
  std::atomic<Duration> max_error_{};
};

}  // namespace localemix
