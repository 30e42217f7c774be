#include "loadtest/clock_synchronizer.h"

namespace localemix {
namespace {

constexpr Duration kMaxSlew = 40us;       // For each sample: 200 ppm.
constexpr int kInverseDriftBound = 1000;  // NTP may slew each of two hosts by 500 ppm.
constexpr int kInitialSampleCount = 8;
constexpr Duration kLockTimeout = 60s;
constexpr Duration kTargetError = 3ms;
constexpr Duration kConvergenceTimeout = 5s;

}  // namespace

LinkTiming ClockSynchronizer::MakeSample(size_t host_index) const {
  return syncs_[host_index].MakeTiming(ToStamp(ReadClock()));
}

void ClockSynchronizer::ReceiveSample(size_t host_index, TimePoint arrival,
                                      const LinkTiming& timing) {
  ClockSync& sync = syncs_[host_index];
  sync.ReceiveTiming(ToStamp(arrival), timing);
  if (config_.index == 0 || host_index != 0 || !sync.IsSynchronized()) return;
  const Duration offset = -clock_.FromHostTime(sync.ToLocalTime(TimePoint{}));
  const Duration step = is_locked_ ? std::clamp(offset, -kMaxSlew, kMaxSlew) : offset;
  clock_.AdvanceBy(step);
  // During congestion, an earlier bound with the drift since then is tighter than a new one.
  const Duration elapsed = std::chrono::abs(arrival - std::exchange(sample_time_, arrival));
  const Duration aged_error =
      error_.load() + elapsed / kInverseDriftBound + 1us + std::chrono::abs(step);
  const Duration new_error = sync.GetRoundTrip() / 2 + std::chrono::abs(offset);
  error_ = sample_count_ > 0 ? std::min(new_error, aged_error) : new_error;
  if (is_locked_) max_error_ = std::max(max_error_.load(), error_.load());
  ++sample_count_;
}

Result<> ClockSynchronizer::LockClock() {
  if (config_.index > 0 &&
      !WaitUntil([&] { return sample_count_ >= kInitialSampleCount; }, kLockTimeout)) {
    return MakeError("host 0 does not answer clock samples on UDP " +
                     FormatAddress(config_.addresses.front()));
  }
  // The first samples can arrive in one slow burst. On a slow network, the bound stays higher.
  WaitUntil([&] { return error_.load() <= kTargetError; }, kConvergenceTimeout);
  is_locked_ = true;
  return {};
}

}  // namespace localemix
