#pragma once

#include "codec/segment.h"
#include "mixing/frame_record.h"
#include "mixing/voice.h"

namespace localemix {

inline constexpr int kSlotsPerPart = kPartDuration / kSlotDuration;
inline constexpr uint8_t kSilentPart = 2 * kPartsPerFrame;  // The first part after the tail.

// The part of a frame that a run of mixes of `length` slots, a power of 2, has reached at `slot`.
inline uint8_t GetSteadyPart(Slot due_slot, Slot slot, int length) {
  return std::min<Slot>(((slot - due_slot) & -length) / kSlotsPerPart, kSilentPart);
}

// The part of a frame that continues the listener's previous mix. 0 if the frame starts here.
inline uint8_t GetNextPart(Slot due_slot, const MixWindow& window) {
  if (!window.is_first) return GetSteadyPart(due_slot, window.slot, window.width);
  return window.slot - due_slot < window.width ? 0 : kSilentPart;
}

struct SegmentChoice {
  uint8_t frame_index = 0;  // In Voice::frames.
  uint8_t part_index = 0;
  Blend blend = Blend::kNone;
  bool follows_gap = false;  // It resumes in mid-speech after silence, so it needs a short fade-in.
};

// Returns the segments of one speaker that belong in the mix of `window`, in playing order. The
// result is the same for every listener with that window, so no state is kept per pair.
BoundedVector<SegmentChoice, 2> SelectSegments(const Voice& voice, const MixWindow& window);

// The usual case of SelectSegments, in which the mix holds only one unblended part of the speaker's
// last due frame, or nothing if that is kSilentPart. Returns nullopt in any other case.
inline std::optional<uint8_t> SelectSinglePart(const FrameRecord& last, const MixWindow& window) {
  if (last.due_slot > window.slot) return std::nullopt;
  const uint8_t part = GetNextPart(last.due_slot, window);
  if (part == 0 && (last.has_new_delay || last.missing_count > 0)) return std::nullopt;
  if (GetSteadyPart(last.due_slot, window.slot, window.length) > part) return std::nullopt;
  return part;
}

inline bool IsInsideFrame(uint8_t part_index, const MixWindow& window) {
  return part_index * kSlotsPerPart + window.length <= kSlotsPerFrame;
}

}  // namespace localemix
