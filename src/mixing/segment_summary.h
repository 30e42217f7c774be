#pragma once

// What a client is told about one segment of a scene.

#include "mixing/scene.h"

namespace localemix {

inline bool FollowsCut(const Scene& scene, uint32_t column) {
  const SceneSegment& segment = scene.segments[column];
  if (segment.part_index > 0) return false;
  // A cut of one slot removes a whole frame's time if it makes two frames start in one mix.
  const bool starts_with_predecessor =
      segment.blend == Blend::kFadeIn && column > 0 &&
      scene.segments[column - 1].speaker_index == segment.speaker_index &&
      scene.segments[column - 1].part_index == 0 &&
      std::min(scene.segments[column - 1].frame->level, segment.frame->level) < kQuietLevel;
  return starts_with_predecessor || segment.follows_cut;
}

// `best_route` is that of the pair.
inline SpeakerSummary SummarizeSegment(const SceneSegment& segment, Duration best_route) {
  const FrameRecord& frame = *segment.frame;
  // A route that is not yet measured is no evidence for the cause `physics`.
  const bool is_measured = best_route < FromCompactDelay(kUnreachable);
  const uint8_t best_route_ms = is_measured ? std::min<int64_t>(best_route / 1ms, UINT8_MAX) : 0;
  const CompactDelay age = segment.GetStartAge();
  const uint8_t wait_slots =
      std::clamp<int>((age - frame.steady_delay) / ToCompactDelay(kSlotDuration), 0, UINT8_MAX);
  return {frame.speaker_id, age, best_route_ms, frame.level, frame.missing_count, wait_slots};
}

}  // namespace localemix
