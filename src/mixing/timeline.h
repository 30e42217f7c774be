#pragma once

#include <cstdint>

#include "protocol/media.h"

namespace localemix {

// An index of the mixer's grid of kSlotDuration, counted from TimePoint{}.
using Slot = int64_t;

inline constexpr int kSlotsPerFrame = kFrameDuration / kSlotDuration;

constexpr TimePoint GetSlotTime(Slot slot) { return TimePoint{slot * kSlotDuration}; }
constexpr Slot FloorToSlot(TimePoint time) {
  const Slot slot = time.time_since_epoch() / kSlotDuration;
  return GetSlotTime(slot) > time ? slot - 1 : slot;
}
constexpr Slot CeilToSlot(TimePoint time) { return FloorToSlot(time - Duration{1}) + 1; }

inline constexpr Slot kDistantPastSlot = FloorToSlot(kDistantPast);
inline constexpr Slot kDistantFutureSlot = CeilToSlot(kDistantFuture);

// The position of one mix on a listener's timeline. The frames that start in the mix are those due
// in (slot - width, slot]. A listener's windows never overlap, so no frame starts twice.
struct MixWindow {
  Slot slot = 0;
  int length = kSlotsPerFrame;  // In slots: 8, 4 or 2.
  int width = kSlotsPerFrame;   // The previous mix's length, or 1 to 8 if `is_first`.
  bool is_first = false;        // The listener comes out of silence, so no frame is continued.
  bool operator==(const MixWindow&) const = default;
};

// The sample counts at the rate at which the engine decodes and mixes.
struct SampleLayout {
  // Readable samples before a segment, for ear cues, and after it, for the kernel's last tile.
  static constexpr size_t kPadding = 48;

  int sample_rate = kSampleRate;

  constexpr size_t CountSamples(Duration duration) const { return duration * sample_rate / 1s; }
};

}  // namespace localemix
