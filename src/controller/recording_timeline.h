#pragma once

#include <span>

#include "protocol/recording.h"

namespace localemix {

// Consecutive frames of one talk spurt. Indexes and counts are in periods of kFrameDuration.
struct RecordingSegment {
  int64_t start_index = 0;    // From the recording's first frame.
  int64_t missing_count = 0;  // The frames of its spurt, directly before it, that no mixer has.
  std::vector<const RecordedFrame*> frames;
};

// Orders the frames that several mixers have of one player, and omits copies. Segments do not
// overlap, so speech of two logins at once follows each other.
std::vector<RecordingSegment> BuildRecordingTimeline(std::span<const RecordedFrame> frames);

}  // namespace localemix
