#include "mixing/segment_selection.h"

namespace localemix {

BoundedVector<SegmentChoice, 2> SelectSegments(const Voice& voice, const MixWindow& window) {
  const StartSlots& starts = window.GetStarts(voice.id);
  const auto get_part = [&](size_t index) {
    return FindPart(voice.frames[index].due_slot, window, starts).value();
  };
  // True if the previous mix ended with the last sample before the frame at `index`.
  const auto continues_predecessor = [&](size_t index) {
    const ScheduledFrame& frame = voice.frames[index];
    return index > 0 && frame->spurt_index > 0 && frame.missing_count == 0 &&
           get_part(index - 1) == kPartsPerFrame;
  };

  const size_t started_count =
      voice.CountFramesDueBy(window.slot - (starts.StartsAt(0) ? 0 : starts.GetPreviousAge()));
  if (started_count == 0) return {};
  const uint8_t index = started_count - 1;
  const ScheduledFrame& frame = voice.frames[index];
  const uint8_t part = get_part(index);
  if (part == kSilentPart) return {};

  // A new due slot that falls into the same mix as the old one changes nothing for this listener.
  const bool is_discontinuous = part == 0 &&
                                (frame.has_new_delay || frame.missing_count > 0 ||
                                 HasNewStart(frame.due_slot, window, starts)) &&
                                !continues_predecessor(index);
  if (is_discontinuous && index > 0) {
    const uint8_t previous_index = index - 1;
    if (const uint8_t previous_part = get_part(previous_index); previous_part != kSilentPart) {
      const bool follows_gap = previous_part == 0 &&
                               voice.frames[previous_index]->spurt_index > 0 &&
                               !continues_predecessor(previous_index);
      return {{previous_index, previous_part, Blend::kFadeOut, follows_gap},
              {index, 0, Blend::kFadeIn}};
    }
  }
  const bool follows_gap = (is_discontinuous || window.is_first) && frame->spurt_index > 0;
  return {{index, part, Blend::kNone, follows_gap}};
}

}  // namespace localemix
