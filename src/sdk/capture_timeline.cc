#include "sdk/capture_timeline.h"

namespace localemix {

bool CaptureTimeline::AddBlock(TimePoint now, size_t sample_count) {
  pending_ticks_ += static_cast<int64_t>(sample_count) * kSampleRate;
  return clock_.PlaceBlock(now, sample_count).follows_pause;
}

std::optional<FrameStamp> CaptureTimeline::TakeFrame() {
  FrameStamp frame{clock_.GetBlockEnd() -
                   FromSamples(static_cast<double>(pending_ticks_) / sample_rate_)};
  pending_ticks_ -= GetTicksPerFrame();
  if (last_frame_) {
    const int64_t period_count =
        (frame.capture_time - last_frame_->capture_time + kFrameDuration / 2) / kFrameDuration;
    if (period_count < 1) return std::nullopt;
    frame.sequence = last_frame_->sequence + static_cast<uint32_t>(period_count);
  }
  last_frame_ = frame;
  return frame;
}

}  // namespace localemix
