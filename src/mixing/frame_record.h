#pragma once

#include "dsp/crowd_kernel.h"
#include "mixing/timeline.h"

namespace localemix {

struct ReleasedFrame;
struct ScheduledFrame;
struct Voice;

// What mixing needs of one due frame, in two cache lines. Every task in a crowd reads the
// records of thousands of speakers, and would otherwise miss the cache several times for each.
struct alignas(64) FrameRecord {
  Slot due_slot = kDistantFutureSlot;
  TimePoint capture_time{};
  const ReleasedFrame* released = nullptr;
  const Voice* voice = nullptr;
  PlayerId speaker_id{};
  [[no_unique_address]] VerifiedPose pose;  // The next field fills its padding.
  CompactDelay steady_delay = 0;
  uint32_t sequence = 0;
  // The motion in the spurt's previous frame, extrapolated to the estimated time of `pose`.
  Vector3 previous_position;
  Vector3 previous_velocity;
  uint32_t path = 0;
  CompactDelay route_delay = 0;  // As in PoseEvidence.
  uint8_t successor_count = 0;   // Of due frames.
  uint8_t level = 0;
  uint8_t spurt_index = 0;
  uint8_t missing_count = 0;
  bool has_new_delay : 1 = false;
  bool follows_cut : 1 = false;  // As in Mix.
  bool has_custom_reach : 1 = false;
  bool has_blocks : 1 = false;
  bool has_block_fade : 1 = false;
  bool is_performer : 1 = false;
  bool has_later_pose : 1 = false;  // `pose` is not the frame's own.
  // In a VoiceTable: neither of the speaker's last two due frames is decoded.
  bool is_unheard : 1 = false;

  const ScheduledFrame& GetFrame() const;
  TimePoint GetGapStart() const { return capture_time - missing_count * kFrameDuration; }
};
static_assert(sizeof(FrameRecord) == 128);

// What a scene needs of a decoded frame beyond its FrameRecord, in one more cache line.
struct alignas(64) FrameSupplement {
  Source source;
  Slot previous_due_slot = kDistantPastSlot;  // Of the voice's previous frame.
  // These three are of the pose that the frame was sent with.
  TimePoint own_pose_time{};
  Vector3 own_position;
  float own_travel = 0;  // BoundRangeTravel.
};

FrameSupplement MakeFrameSupplement(const Voice& voice, size_t frame_index);
// `frame_index` is that of a due frame of `voice`, and `pose` replaces its pose.
FrameRecord MakeFrameRecord(const Voice& voice, size_t frame_index, const VerifiedPose& pose);

}  // namespace localemix
