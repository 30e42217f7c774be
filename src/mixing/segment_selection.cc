#include "mixing/segment_selection.h"

namespace localemix {
namespace {

// The part of `frame` that continues the listener's previous mix. 0 if the frame starts here.
uint8_t GetNextPart(const BufferedFrame& frame, const MixWindow& window) {
  if (!window.is_first) return GetSteadyPart(frame.due_slot, window.slot, window.width);
  return window.slot - frame.due_slot < window.width ? 0 : kSilentPart;
}

}  // namespace

BoundedVector<SegmentChoice, 2> SelectSegments(const JitterBuffer& buffer,
                                               const MixWindow& window) {
  const size_t due_count = buffer.CountFramesDueBy(window.slot);
  if (due_count == 0) return {};
  const uint8_t index = due_count - 1;
  const BufferedFrame& frame = buffer.GetFrames()[index];
  const uint8_t part = GetNextPart(frame, window);
  if (part == kSilentPart) return {};

  const bool is_discontinuous = part == 0 && (frame.has_new_delay || frame.missing_count > 0);
  if (is_discontinuous && index > 0) {
    const uint8_t previous_index = index - 1;
    const uint8_t previous_part = GetNextPart(buffer.GetFrames()[previous_index], window);
    if (previous_part != kSilentPart) {
      return {{previous_index, previous_part, Blend::kFadeOut}, {index, 0, Blend::kFadeIn}};
    }
  }

  // After a change to shorter mixes, the frame skips ahead to where those mixes continue it.
  const uint8_t steady_part = GetSteadyPart(frame.due_slot, window.slot, window.length);
  if (steady_part > part) {
    return {{index, part, Blend::kFadeOut}, {index, steady_part, Blend::kFadeIn}};
  }
  const bool follows_gap = (is_discontinuous || window.is_first) && frame.spurt_index > 0;
  return {{index, part, Blend::kNone, follows_gap}};
}

}  // namespace localemix
