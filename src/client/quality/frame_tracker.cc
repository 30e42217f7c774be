#include "client/quality/frame_tracker.h"

#include <utility>

namespace localemix {
namespace {

// A crowded mix lists each speaker at least this often.
constexpr int64_t kMaxSampleWeight = 50;

}  // namespace

FrameTiming FrameTracker::AddFrame(const SpeakerSummary& summary, const Mix& mix,
                                   TimePoint capture_time, TimePoint play_time) {
  const Duration capture_step = capture_time - std::exchange(capture_time_, capture_time);
  const int64_t frame_step = (capture_step + kFrameDuration / 2) / kFrameDuration;
  FrameTiming frame{.speaker_id = summary.speaker_id,
                    .delay = play_time - capture_time + 2 * kCodecLookAhead,
                    .inbound_delay = FromCompactDelay(summary.age) - kFrameDuration -
                                     summary.wait_slots * kSlotDuration,
                    .best_route_ms = summary.best_route_ms};
  const Duration play_step = play_time - std::exchange(play_time_, play_time);
  // A mixer also lacks the frames before its subscription, which no played frame precedes.
  if (frame_step == summary.missing_count + 1) frame.missing_count = summary.missing_count;
  if (mix.IsCrowded() && frame_step <= kMaxSampleWeight) {
    frame.weight = static_cast<uint32_t>(std::max<int64_t>(frame_step - frame.missing_count, 0));
  } else if (frame_step == 1) {
    frame.delay_step = play_step - capture_step;
  }
  return frame;
}

}  // namespace localemix
