#include "mixing/frame_record.h"

#include "mixing/voice.h"

namespace localemix {

const ScheduledFrame& FrameRecord::GetFrame() const {
  return voice->frames[voice->due_count - 1 - successor_count];
}

FrameSupplement MakeFrameSupplement(const Voice& voice, size_t frame_index) {
  const ScheduledFrame& frame = voice.frames[frame_index];
  const TimePoint capture_time = frame->capture_time;
  return {
      .source = frame.decoded->GetSource(),
      .previous_due_slot = voice.GetPreviousDueSlot(frame_index),
      .own_pose_time = frame->pose.time,
      .own_position = frame->pose.pose.position,
      .own_travel = BoundRangeTravel(frame->pose, capture_time, GetLatestRangeTime(capture_time))};
}

FrameRecord MakeFrameRecord(const Voice& voice, size_t frame_index, const VerifiedPose& pose) {
  const ScheduledFrame& frame = voice.frames[frame_index];
  const ReleasedFrame& released = *frame.released;
  const DecodedFrame* decoded = frame.decoded;
  const bool follows_frame = frame->spurt_index > 0;
  const VerifiedPose previous{.pose = {released.previous_position, released.previous_velocity},
                              .time = frame->pose.GetEstimatedTime()};
  return {.due_slot = frame.due_slot,
          .capture_time = frame->capture_time,
          .released = &released,
          .voice = &voice,
          .speaker_id = voice.id,
          .pose = pose,
          .steady_delay = ToCompactDelay(frame->steady_delay),
          .sequence = frame.sequence,
          .previous_position =
              ExtrapolatePosition(follows_frame ? previous : pose, pose.GetEstimatedTime()),
          .previous_velocity = (follows_frame ? previous : pose).pose.velocity,
          .path = frame->path,
          .route_delay = ToCompactDelay(released.route_delay),
          .successor_count = static_cast<uint8_t>(voice.due_count - 1 - frame_index),
          .level = decoded != nullptr ? decoded->GetLevel() : uint8_t{},
          .spurt_index = frame->spurt_index,
          .missing_count = frame.missing_count,
          .has_new_delay = frame.has_new_delay,
          .follows_cut = frame.cut_slot_count * kSlotDuration >= kMinReportedCut,
          .has_custom_reach = !frame->reach.IsDefault(),
          .has_blocks = frame->blocked != nullptr,
          .has_block_fade = frame->block_fade_count > 0,
          .is_performer = frame->is_performer,
          .has_later_pose = &pose != &frame->pose};
}

}  // namespace localemix
