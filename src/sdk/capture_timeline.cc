#include "sdk/capture_timeline.h"

namespace localemix {
namespace {

// The mixer's jitter buffer absorbs a shorter burst of calls.
constexpr Duration kMinPacedBacklog = 500ms;

}  // namespace

bool CaptureTimeline::AddBlock(TimePoint now, size_t sample_count) {
  const int64_t ticks = static_cast<int64_t>(sample_count) * kSampleRate;
  pending_ticks_ += ticks;
  const bool follows_pause = clock_.PlaceBlock(now, sample_count).follows_pause;
  if (HasCompleteFrame()) UpdatePacer(now, ToDuration(ticks));
  return follows_pause;
}

// A game may push one long block of its device in many calls. The first of those is late by the
// rest.
void CaptureTimeline::UpdatePacer(TimePoint now, Duration block_duration) {
  if (now < burst_end_) return;
  Duration backlog = now - clock_.GetBlockEnd();
  if (backlog < kMinPacedBacklog) backlog = 0us;
  burst_end_ = now + backlog / 2;
  burst_count_ = backlog > 0us ? burst_count_ + 1 : 0;
  const auto add_block = [&] {
    pacer_.AddBlock(block_duration + backlog, ToDuration(pending_ticks_) + backlog);
  };
  // The single calls of the first bursts would count as varying block sizes.
  if (burst_count_ == 2) {
    pacer_ = {};
    add_block();
  }
  add_block();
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
