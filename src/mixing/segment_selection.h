#pragma once

#include "audio/segment.h"
#include "mixing/jitter_buffer.h"

namespace localemix {

struct SegmentChoice {
  uint8_t frame_index = 0;  // In JitterBuffer::GetFrames.
  uint8_t part_index = 0;
  Blend blend = Blend::kNone;
  bool follows_gap = false;  // It resumes in mid-speech after silence, so it needs a short fade-in.
};

// Returns the segments of one speaker that belong in the mix of `window`, in playing order. The
// result is the same for every listener with that window, so no state is kept per pair.
BoundedVector<SegmentChoice, 2> SelectSegments(const JitterBuffer& buffer, const MixWindow& window);

}  // namespace localemix
