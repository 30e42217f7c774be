#include "mixing/segment_selection.h"

namespace localemix {
namespace {

// True if the previous mix ended with the last sample before the frame at `index`.
bool ContinuesPredecessor(const Voice& voice, size_t index, const MixWindow& window) {
  const ScheduledFrame& frame = voice.frames[index];
  return index > 0 && frame->spurt_index > 0 && frame.missing_count == 0 &&
         GetNextPart(voice.frames[index - 1].due_slot, window) == kPartsPerFrame;
}

}  // namespace

BoundedVector<SegmentChoice, 2> SelectSegments(const Voice& voice, const MixWindow& window) {
  const size_t due_count = voice.CountFramesDueBy(window.slot);
  if (due_count == 0) return {};
  const uint8_t index = due_count - 1;
  const ScheduledFrame& frame = voice.frames[index];
  const uint8_t part = GetNextPart(frame.due_slot, window);
  if (part == kSilentPart) return {};

  // A new due slot that falls into the same mix as the old one changes nothing for this listener.
  const bool is_discontinuous = part == 0 && (frame.has_new_delay || frame.missing_count > 0) &&
                                !ContinuesPredecessor(voice, index, window);
  if (is_discontinuous && index > 0) {
    const uint8_t previous_index = index - 1;
    const uint8_t previous_part = GetNextPart(voice.frames[previous_index].due_slot, window);
    if (previous_part != kSilentPart) {
      const bool follows_gap = previous_part == 0 &&
                               voice.frames[previous_index]->spurt_index > 0 &&
                               !ContinuesPredecessor(voice, previous_index, window);
      return {{previous_index, previous_part, Blend::kFadeOut, follows_gap},
              {index, 0, Blend::kFadeIn}};
    }
  }

  // After a change to shorter mixes, the frame skips ahead to where those mixes continue it.
  const uint8_t steady_part = GetSteadyPart(frame.due_slot, window.slot, window.length);
  if (steady_part > part) {
    return {{index, part, Blend::kFadeOut}, {index, steady_part, Blend::kFadeIn}};
  }
  const bool follows_gap = (is_discontinuous || window.is_first) && frame->spurt_index > 0;
  return {{index, part, Blend::kNone, follows_gap}};
}

}  // namespace localemix
