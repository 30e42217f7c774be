#pragma once

#include <algorithm>

#include "mixing/slot_budget.h"

namespace localemix {

// Tells a lasting shortage of CPU time from a stall. The engine catches up after a stall. In a
// shortage it cannot, so it skips its late slots early: they cost nothing, and the other mixes keep
// their delay.
class LagLimiter {
 public:
  // Call before mixing. `lag` is how long the oldest due slot has waited, and `speed` is
  // SlotBudget::GetSpeed. Returns how much of `lag` to skip.
  [[nodiscard]] Duration DecideSkip(TimePoint now, Duration lag, double speed,
                                    const LoadLimits& limits) {
    behind_since_ = lag > kFrameDuration / 2 ? std::min(behind_since_, now) : kDistantFuture;
    // A cheer ends soon, and its lag costs less than the loss of the nearest voices would. So it
    // loses only what exceeds the longest permitted lag.
    if (limits.IsRefusing())
      return speed < 1 && lag > kMaxPositionAge - kFrameDuration ? kConfig.max_shortage_lag : 0us;
    const bool stays_behind =
        speed < 1 && lag > kConfig.max_burst_lag && now - behind_since_ > kMaxPositionAge;
    if (!stays_behind && (now >= shortage_end_ || lag <= kConfig.max_shortage_lag)) return {};
    shortage_end_ = now + kConfig.shortage_memory;
    return lag;
  }

 private:
  struct Config {
    Duration max_burst_lag;  // From here on, mixes miss their deadlines anyway.
    Duration max_shortage_lag;
    Duration shortage_memory;  // A shortage of 2% reaches `max_shortage_lag` in this time.
  };
  static constexpr Config kConfig{kMaxPositionAge - kMaxLosslessStall, 2 * kFrameDuration, 2s};

  TimePoint behind_since_ = kDistantFuture;
  TimePoint shortage_end_ = kDistantPast;
};

}  // namespace localemix
