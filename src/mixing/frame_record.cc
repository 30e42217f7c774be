#include "mixing/frame_record.h"

#include "mixing/hearing_range.h"
#include "mixing/speaker_table.h"

namespace localemix {

const BufferedFrame& FrameRecord::GetFrame() const {
  return speaker->buffer.GetFrames()[speaker->buffer.GetReleasedCount() - 1 - successor_count];
}

FrameRecord MakeFrameRecord(const Speaker& speaker, size_t frame_index, const VerifiedPose& pose) {
  const JitterBuffer& buffer = speaker.buffer;
  const BufferedFrame& frame = buffer.GetFrames()[frame_index];
  const DecodedFrame* decoded = speaker.decoder.FindFrame(buffer, frame_index);
  const bool follows_frame = frame_index > 0 && frame.spurt_index > 0;
  const VerifiedPose& previous = follows_frame ? buffer.GetFrames()[frame_index - 1].pose : pose;
  return {.due_slot = frame.due_slot,
          .capture_time = frame.capture_time,
          .samples = decoded != nullptr ? decoded->GetSource().samples : nullptr,
          .speaker = &speaker,
          .speaker_id = speaker.id,
          .pose = pose,
          .previous_position = ExtrapolatePosition(previous, pose.time),
          .previous_velocity = previous.pose.velocity,
          .sequence = frame.sequence,
          .path = frame.path,
          .steady_delay = ToCompactDelay(frame.steady_delay),
          .successor_count = static_cast<uint8_t>(buffer.GetReleasedCount() - 1 - frame_index),
          .level = decoded != nullptr ? decoded->GetLevel() : uint8_t{},
          .spurt_index = frame.spurt_index,
          .missing_count = frame.missing_count,
          .has_new_delay = frame.has_new_delay,
          .follows_cut = frame.cut_slot_count * kSlotDuration >= kMinReportedCut,
          .has_blocks = frame.blocked != nullptr,
          .has_block_fade = frame.block_fade_count > 0,
          .is_performer = frame.is_performer};
}

}  // namespace localemix
