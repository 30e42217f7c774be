#pragma once

#include <deque>

#include "mixing/mix_context.h"
#include "mixing/segment_selection.h"

namespace localemix {

// The PoseMargins::stale of a frame that no listener may hear.
inline constexpr float kUnusablePoseMargin = kMaxCoordinate;

// What a frame's pose leaves uncertain about its speaker's position, in metres.
struct PoseMargins {
  float stale = 0;   // GetStaleMargin.
  float travel = 0;  // From the earliest position that decides whether the frame is required.
};

struct ResolvedSegment {
  FrameRecord frame;
  FrameSupplement supplement;
  SegmentChoice choice;
  PoseMargins margins;
};
using ResolvedSpeaker = BoundedVector<ResolvedSegment, 2>;

// Finds the segments of a speaker whose FrameRecord does not suffice. That takes about ten times as
// long as reading the record.
class SegmentResolver {
 public:
  explicit SegmentResolver(const MixContext& context) : context_(context) {}

  // Overlaps the cache misses of ResolveSpeaker for each of `voices`.
  static void PrefetchSpeakers(std::span<const Voice* const> voices);
  // The result is valid until ClearSpeakers.
  const ResolvedSpeaker& ResolveSpeaker(const Voice& voice, const MixWindow& window);
  void ClearSpeakers() { speaker_count_ = 0; }

 private:
  const MixContext& context_;
  std::deque<ResolvedSpeaker> speakers_;
  size_t speaker_count_ = 0;
};

// Returns the only segment of a speaker in the mix of `window`, which is of its last due frame, and
// may have kSilentPart. Returns nullopt if the speaker needs a SegmentResolver.
inline std::optional<SegmentChoice> SelectSoleSegment(const FrameRecord& last,
                                                      const FrameSupplement& supplement,
                                                      const MixWindow& window,
                                                      TimePoint send_time) {
  const StartSlots& starts = window.GetStarts(last.speaker_id);
  const std::optional<uint8_t> part = FindPart(last.due_slot, window, starts);
  if (part == kSilentPart) return SegmentChoice{.part_index = kSilentPart};
  if (!part || send_time - last.pose.time > kStaleAge ||
      send_time - last.capture_time > kMaxMixerWait)
    return std::nullopt;
  const SegmentChoice choice =
      SelectLastSegment({last.due_slot, supplement.previous_due_slot, last.has_new_delay,
                         last.missing_count, last.spurt_index},
                        *part, window, starts);
  return choice.blend == Blend::kNone ? std::optional(choice) : std::nullopt;
}

}  // namespace localemix
