#pragma once

#include "base/ids.h"
#include "workload/drifting_clock.h"

namespace localemix {

// When one player's bot captures each voice frame. It is a pure function of the run's seed and the
// player, so any host can compute it.
//
// Frames last 20 ms on the bot's clock, which runs through all of the player's logins. The bot
// sends frame `n` with the capture block that completes it, if the player talks at
// GetCaptureTime(n) and one session covers both times.
class FrameSchedule {
 public:
  FrameSchedule(uint64_t seed, PlayerId player_id)
      : seed_(HashInteger(HashInteger(seed) + ToInteger(player_id))),
        clock_(seed_),
        first_capture_(clock_.ToLocalTime(0s) + Duration{seed_ % kPeriod.count()}),
        // One player in eight starts within 10 s of the wrap-around.
        first_sequence_(static_cast<uint32_t>((seed_ >> 32) % 4000) - 500) {}

  const DriftingClock& GetClock() const { return clock_; }

  // Of the frame's first sample, on the trace's clock.
  Duration GetCaptureTime(uint32_t sequence) const {
    return clock_.ToTraceTime(first_capture_ +
                              SubtractSequences(sequence, first_sequence_) * kPeriod);
  }

  // Returns the first frame captured at or after `time`.
  uint32_t FindFirstSequence(Duration time) const {
    auto sequence = static_cast<uint32_t>(first_sequence_ +
                                          (clock_.ToLocalTime(time) - first_capture_) / kPeriod);
    return GetCaptureTime(sequence) < time ? sequence + 1 : sequence;
  }

 private:
  static constexpr Duration kPeriod = 20ms;

  uint64_t seed_;
  DriftingClock clock_;
  TimePoint first_capture_;
  uint32_t first_sequence_;
};

}  // namespace localemix
