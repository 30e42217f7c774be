#include "checker/order_check.h"

#include "codec/segment.h"

namespace localemix {

void MixOrderCheck::CheckMix(const PlayedMix& mix, ViolationLog& log) {
  const std::pair token(mix.login, mix.fencing_token);
  const bool is_successor =
      token == token_
          ? SubtractSequences(mix.mix_sequence, mix_sequence_) > 0 && mix.mix_time > mix_time_
          : token > token_;
  if (!is_successor || mix.play_time <= play_time_) {
    log.AddViolation(
        {Violation::kOutOfOrder, "mix"},
        "listener {}: mix {}.{}.{} of {} played at {} follows mix {}.{}.{} of {} played at {}",
        mix.listener_id, mix.login, mix.fencing_token, mix.mix_sequence, mix.mix_time,
        mix.play_time, token_.first, token_.second, mix_sequence_, mix_time_, play_time_);
  }
  token_ = token;
  mix_sequence_ = mix.mix_sequence;
  play_time_ = mix.play_time;
  mix_time_ = mix.mix_time;
}

bool FrameOrderCheck::CheckFrame(const PlayedMix& mix, const MixedFrame& frame, ViolationLog& log) {
  const std::pair position(frame.capture_time, frame.entry.part_index);
  if (position > position_) {
    position_ = position;
    return true;
  }
  // An earlier frame may fade out under its successor.
  if (frame.entry.blend == ToInteger(Blend::kFadeOut) && frame.entry.part_index > 0 &&
      frame.capture_time < position_.first) {
    return true;
  }
  log.AddViolation({Violation::kOutOfOrder, "frame"},
                   "listener {}: the mix of {} under token {} holds part {} of speaker {}'s frame "
                   "of {}, after part {} of the frame of {}",
                   mix.listener_id, mix.mix_time, mix.fencing_token, frame.entry.part_index,
                   frame.entry.speaker_id, frame.capture_time, position_.second, position_.first);
  return false;
}

}  // namespace localemix
