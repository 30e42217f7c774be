#include "bots/bot_microphone.h"

namespace localemix {
namespace {

// The library paces frames by what it has seen of the device, which includes earlier silence.
Duration LearnSendAge(uint64_t block_size) {
  CaptureTimeline timeline;
  FrameStamp frame;
  for (uint64_t count = block_size; count <= uint64_t{3} * kSampleRate; count += block_size) {
    timeline.AddBlock(TimePoint{FromSamples(static_cast<double>(count))}, block_size);
    while (timeline.HasCompleteFrame()) frame = timeline.TakeFrame().value();
  }
  return frame.send_time - frame.capture_time;
}

}  // namespace

BotMicrophone::BotMicrophone(const FrameSchedule& schedule, Duration block_duration)
    : schedule_(schedule),
      block_size_(block_duration == 0s ? kFrameSamples
                                       : std::max(std::llround(ToSamples(block_duration)), 1LL)),
      send_age_(LearnSendAge(block_size_)) {}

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
  const TimePoint capture_time = spurt_start + (sequence - first_sequence_) * kFrameDuration;
  return clock.ToTraceTime(std::max(get_callback_time(), capture_time + send_age_));
}

TimePoint BotMicrophone::TakeFrame() { return timeline_.TakeFrame().value().capture_time; }

}  // namespace localemix
