#pragma once

#include "codec/segment.h"
#include "mixing/frame_record.h"
#include "mixing/voice.h"

namespace localemix {

inline constexpr int kSlotsPerPart = kPartDuration / kSlotDuration;
inline constexpr uint8_t kSilentPart = 2 * kPartsPerFrame;  // The first part after the tail.

// The part that a frame has reached in the mix of `window`: 0 if it starts there, and nullopt if it
// starts later. `starts` are those of its speaker.
inline std::optional<uint8_t> FindPart(Slot due_slot, const MixWindow& window,
                                       const StartSlots& starts) {
  const Slot due_age = window.slot - due_slot;
  if (window.is_first && due_age >= window.width) return kSilentPart;
  const int start_age = starts.FindStartAge(due_age);
  if (start_age < 0) return std::nullopt;
  return std::min<int>(start_age / kSlotsPerPart, kSilentPart);
}

// Whether a frame that starts in the mix of `window` has another delay than its predecessor, which
// was due 20 ms earlier. It has after a change of `starts`.
inline bool HasNewStart(Slot due_slot, const MixWindow& window, const StartSlots& starts) {
  return !window.is_first &&
         starts.FindStartAge(window.slot - due_slot + kSlotsPerFrame) != kSlotsPerFrame;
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
  const StartSlots& starts = window.GetStarts(last.speaker_id);
  const std::optional<uint8_t> part = FindPart(last.due_slot, window, starts);
  if (part == 0 &&
      (last.has_new_delay || last.missing_count > 0 || HasNewStart(last.due_slot, window, starts)))
    return std::nullopt;
  return part;
}

inline bool IsInsideFrame(uint8_t part_index, const MixWindow& window) {
  return part_index * kSlotsPerPart + window.length <= kSlotsPerFrame;
}

}  // namespace localemix
