#include "bots/bot_microphone.h"

namespace localemix {

BotMicrophone::BotMicrophone(const FrameSchedule& schedule, Duration block_duration)
    : schedule_(schedule),
      block_size_(block_duration == 0s ? kFrameSamples
                                       : std::max(std::llround(ToSamples(block_duration)), 1LL)) {}

Duration BotMicrophone::PrepareFrame(uint32_t sequence) {
  if (std::exchange(next_sequence_, sequence + 1) != sequence) {
    timeline_ = CaptureTimeline();
    first_sequence_ = sequence;
    sample_count_ = 0;
  }
  const DriftingClock& clock = schedule_.GetClock();
  const TimePoint spurt_start = clock.ToLocalTime(schedule_.GetCaptureTime(first_sequence_));
  const auto get_callback_time = [&] {
    return spurt_start + FromSamples(static_cast<double>(sample_count_));
  };
  while (!timeline_.HasCompleteFrame()) {
    // The device runs through silence too, so a spurt may start inside a block.
    const uint64_t sample_index = uint64_t{first_sequence_} * kFrameSamples + sample_count_;
    const uint64_t size = block_size_ - sample_index % block_size_;
    sample_count_ += size;
    timeline_.AddBlock(get_callback_time(), size);
  }
  return clock.ToTraceTime(get_callback_time());
}

TimePoint BotMicrophone::TakeFrame() { return timeline_.TakeFrame().value().capture_time; }

}  // namespace localemix
