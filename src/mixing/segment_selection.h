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

// What decides how a frame joins its predecessor.
struct DueSchedule {
  Slot due_slot = 0;
  Slot previous_due_slot = 0;
  bool has_new_delay = false;  // These three are as in FrameRecord.
  uint8_t missing_count = 0;
  uint8_t spurt_index = 0;

  // Whether the mix before that of `window` ended with the last sample before this frame.
  bool ContinuesPredecessor(const MixWindow& window, const StartSlots& starts) const {
    return spurt_index > 0 && missing_count == 0 &&
           FindPart(previous_due_slot, window, starts) == kPartsPerFrame;
  }
};

// The part of SelectSegments for a speaker's last started frame, which has reached `part_index`.
// With Blend::kFadeIn, the mix also holds its predecessor.
inline SegmentChoice SelectLastSegment(const DueSchedule& frame, uint8_t part_index,
                                       const MixWindow& window, const StartSlots& starts) {
  // A new due slot that falls into the same mix as the old one changes nothing for this listener.
  const bool is_discontinuous = part_index == 0 &&
                                (frame.has_new_delay || frame.missing_count > 0 ||
                                 HasNewStart(frame.due_slot, window, starts)) &&
                                !frame.ContinuesPredecessor(window, starts);
  if (is_discontinuous && FindPart(frame.previous_due_slot, window, starts) != kSilentPart)
    return {.blend = Blend::kFadeIn};
  return {.part_index = part_index,
          .follows_gap = (is_discontinuous || window.is_first) && frame.spurt_index > 0};
}

inline bool IsInsideFrame(uint8_t part_index, const MixWindow& window) {
  return part_index * kSlotsPerPart + window.length <= kSlotsPerFrame;
}

}  // namespace localemix
