#include "mixing/segment_selection.h"

namespace localemix {
namespace {

DueSchedule GetSchedule(const Voice& voice, size_t index) {
  const ScheduledFrame& frame = voice.frames[index];
  return {frame.due_slot, voice.GetPreviousDueSlot(index), frame.has_new_delay, frame.missing_count,
          frame->spurt_index};
}

}  // namespace

BoundedVector<SegmentChoice, 2> SelectSegments(const Voice& voice, const MixWindow& window) {
  const StartSlots& starts = window.GetStarts(voice.id);
  const size_t started_count =
      voice.CountFramesDueBy(window.slot - (starts.StartsAt(0) ? 0 : starts.GetPreviousAge()));
  if (started_count == 0) return {};
  const uint8_t index = started_count - 1;
  const DueSchedule frame = GetSchedule(voice, index);
  const uint8_t part = FindPart(frame.due_slot, window, starts).value();
  if (part == kSilentPart) return {};
  SegmentChoice last = SelectLastSegment(frame, part, window, starts);
  last.frame_index = index;
  if (last.blend == Blend::kNone) return {last};

  const uint8_t previous_index = index - 1;
  const DueSchedule previous = GetSchedule(voice, previous_index);
  const uint8_t previous_part = FindPart(previous.due_slot, window, starts).value();
  const bool follows_gap = previous_part == 0 && previous.spurt_index > 0 &&
                           !previous.ContinuesPredecessor(window, starts);
  return {{previous_index, previous_part, Blend::kFadeOut, follows_gap}, last};
}

}  // namespace localemix
