#include "sdk/capture_timeline.h"

namespace localemix {

bool CaptureTimeline::AddBlock(TimePoint now, size_t sample_count) {
  const int64_t ticks = static_cast<int64_t>(sample_count) * kSampleRate;
  pending_ticks_ += ticks;
  if (HasCompleteFrame()) pacer_.AddBlock(ToDuration(ticks), ToDuration(pending_ticks_));
  return clock_.PlaceBlock(now, sample_count).follows_pause;
}

std::optional<FrameStamp> CaptureTimeline::TakeFrame() {
  const Duration age = ToDuration(pending_ticks_);
  FrameStamp frame{.capture_time = clock_.GetBlockEnd() - age};
  // The block's estimated end may be slightly in the future, which is no reason to wait.
  frame.send_time = age < pacer_.GetSendAge()
                        ? frame.capture_time + pacer_.GetSendAge()
                        : std::min(clock_.GetBlockEnd(), clock_.GetCallbackTime());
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
