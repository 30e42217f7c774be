#pragma once

#include <cstdint>

#include "protocol/media.h"

namespace localemix {

// An index of the mixer's grid of kSlotDuration, counted from TimePoint{}.
using Slot = int64_t;

inline constexpr int kSlotsPerFrame = kFrameDuration / kSlotDuration;
// Frames fall due this often while their delay shrinks.
inline constexpr int kMinSlotsBetweenFrames = kSlotsPerFrame / 2;

constexpr TimePoint GetSlotTime(Slot slot) { return TimePoint{slot * kSlotDuration}; }
constexpr Slot FloorToSlot(TimePoint time) {
  const Slot slot = time.time_since_epoch() / kSlotDuration;
  return GetSlotTime(slot) > time ? slot - 1 : slot;
}
constexpr Slot CeilToSlot(TimePoint time) { return FloorToSlot(time - Duration{1}) + 1; }

inline constexpr Slot kDistantPastSlot = FloorToSlot(kDistantPast);
inline constexpr Slot kDistantFutureSlot = CeilToSlot(kDistantFuture);

// The sample counts at the rate at which a mixer decodes and mixes.
struct SampleLayout {
  // Readable samples before a segment, for ear cues, and after it, for the kernel's last tile.
  static constexpr size_t kPadding = 48;

  int sample_rate = kSampleRate;

  constexpr size_t CountSamples(Duration duration) const { return duration * sample_rate / 1s; }
};

}  // namespace localemix
