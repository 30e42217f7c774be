#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/time.h"

namespace localemix {

// When a mix engine has released the recent frames of one stream. A talk spurt at a steady delay
// is one entry, so a frame touches a single cache line.
class ReleaseLog {
 public:
  // Times may be late by this much.
  static constexpr Duration kTolerance = 5ms;

  // Frames that were released before `min_time` may be forgotten. The calls are in order of `time`.
  void AddFrame(TimePoint time, uint32_t sequence, TimePoint min_time);

  // These two require a frame.
  uint32_t GetNewestSequence() const { return newest_sequence_; }
  TimePoint GetLastTime() const { return spans_.back().GetTime(spans_.back().count - 1); }
  std::optional<TimePoint> FindReleaseTime(uint32_t sequence) const;

 private:
  // Consecutive frames that were released about kFrameDuration apart.
  struct Span {
    TimePoint first_time{};  // The latest that any of its frames implies for the first.
    uint32_t first_sequence = 0;
    uint16_t count = 0;
    uint16_t spread_us = 0;  // From the earliest such time.

    TimePoint GetTime(uint32_t index) const;
  };

  uint32_t newest_sequence_ = 0;
  absl::InlinedVector<Span, 2> spans_;  // Oldest first.
};

}  // namespace localemix
