#pragma once

#include <algorithm>
#include <array>

#include "protocol/media.h"

namespace localemix {

// A lower bound on the part of a speaker's delay that its microphone block and the network cause.
// The rest of a frame's age is waiting time, which kMaxFrameWait limits.
class RouteDelay {
 public:
  void AddFrame(TimePoint arrival, const VoiceFrame& frame) {
    const Extremes sample{arrival - frame.hold_time - frame.pose.time,
                          frame.pose.time - frame.capture_time - kFrameDuration};
    if (arrival >= period_end_) {
      periods_ = {sample, arrival < period_end_ + kMaxFrameWait ? periods_[0] : sample};
      period_end_ = arrival + kMaxFrameWait;
    }
    periods_[0] = periods_[0].Merge(sample);
  }

  Duration GetDelay() const {
    const Extremes extremes = periods_[0].Merge(periods_[1]);
    return std::max(extremes.min_transit + extremes.max_block_wait, Duration{});
  }

 private:
  struct Extremes {
    Duration min_transit;
    Duration max_block_wait;

    Extremes Merge(Extremes other) const {
      return {std::min(min_transit, other.min_transit),
              std::max(max_block_wait, other.max_block_wait)};
    }
  };

  std::array<Extremes, 2> periods_{};  // The current period and the previous one.
  TimePoint period_end_ = kDistantPast;
};

}  // namespace localemix
