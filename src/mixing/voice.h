#pragma once

// One core's view of a speaker: references into the SlotBatches that hold its recent frames.

#include <boost/circular_buffer.hpp>

#include "mixing/hearing_range.h"
#include "mixing/spatial_grid.h"
#include "speakers/slot_batch.h"

namespace localemix {

// A ReleasedFrame on one core's timeline.
struct ScheduledFrame {
  const ReleasedFrame* released = nullptr;
  Slot due_slot = 0;  // Later than FrameContent::due_slot only after a late batch.
  const DecodedFrame* decoded = nullptr;  // The batch's if recent, the core's own, or null.
  uint32_t sequence = 0;
  uint32_t duplicate_path = 0;  // These two replace those of FrameContent.
  uint8_t missing_count = 0;
  bool has_new_delay = false;  // It starts a spurt, or is not due 20 ms after its predecessor.
  // What the run of early starts that ends with this frame has removed.
  uint8_t cut_slot_count = 0;

  const FrameContent* operator->() const { return &released->content; }
};

// One login's stream of voice frames. A frame reads only its first two cache lines.
struct alignas(64) Voice {
  PlayerId id{};
  StreamId stream_id = 0;
  uint32_t active_index = 0;  // Dense and unique among the active voices.
  // The first `due_count` of `frames` have fallen due. A voice with such a frame is active.
  uint32_t due_count = 0;
  uint32_t old_count = 0;  // The first of the due frames, whose shared samples it has released.
  boost::circular_buffer<ScheduledFrame> frames;  // In sequence order.
  const PoseEvidence* evidence = nullptr;         // Null if `frames` is empty.
  // Of the last frame that has fallen due. They outlast `frames`.
  std::optional<uint32_t> last_sequence;
  Slot last_due_slot = kDistantPastSlot;
  GridHandle grid_handle;
  uint32_t stream_index = 0;           // Dense and unique among the voices of the core.
  uint32_t requested_frame_count = 0;  // Above 0 while it is in a VoiceDecoder.
  SpeakerIndex speaker_index = 0;      // These two are of its last frame.
  ShardIndex shard = 0;

  uint32_t list_index = 0;            // In VoiceTable::GetActiveVoices.
  TimePoint log_time = kDistantPast;  // Of its last PastSpurt, which it must outlive.

  void Prefetch() const { PrefetchBytes(this, 128); }
  const ScheduledFrame& GetLastDueFrame() const { return frames[due_count - 1]; }
  Slot GetPreviousDueSlot(size_t index) const {
    return index > 0 ? frames[index - 1].due_slot : kDistantPastSlot;
  }
  size_t CountFramesDueBy(Slot slot) const {
    size_t count = due_count;
    while (count > 0 && frames[count - 1].due_slot > slot) --count;
    return count;
  }
  std::optional<size_t> FindDueFrame(uint32_t sequence) const;
  // Returns the samples that directly precede those of the frame at `index`, or null.
  const DecodedFrame* FindPredecessor(size_t index) const {
    const bool follows_directly = index > 0 && frames[index]->spurt_index > 0 &&
                                  frames[index].sequence == frames[index - 1].sequence + 1;
    return follows_directly ? frames[index - 1].decoded : nullptr;
  }

  // The pose that decides who hears `frame`: its own or, once that is stale, a later one.
  const VerifiedPose& GetPose(const ScheduledFrame& frame, TimePoint now) const {
    return now - frame->pose.time > kStaleAge ? FindLaterPose(frame->pose, now - kStaleAge)
                                              : frame->pose;
  }
  // Of the known poses that no teleport separates from `pose`: the first from `min_time` on, or
  // else the newest. A pair that is separating is in range for the longest by that one.
  const VerifiedPose& FindLaterPose(const VerifiedPose& pose, TimePoint min_time) const;
  // The path of a copy of `frame` on whose route no teleport from `pose` has arrived or is overdue.
  // Without one, the speed limit does not bound the speaker's distance from `pose`.
  std::optional<uint32_t> FindConfirmedPath(const ScheduledFrame& frame, const VerifiedPose& pose,
                                            TimePoint now) const;
  // Calls `predicate` for the poses of its frames, oldest first, until it returns true.
  template <typename Predicate>
  bool HasPose(const Predicate& predicate) const {
    return std::ranges::any_of(frames, [&](const auto& frame) { return predicate(frame->pose); }) ||
           std::ranges::any_of(evidence->later_poses, predicate);
  }
};

}  // namespace localemix
