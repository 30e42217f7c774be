#pragma once

#include "sdk/capture_timeline.h"
#include "workload/frame_schedule.h"

namespace localemix {

// Passes the blocks of a capture device without callback jitter through the client library's
// CaptureTimeline. It handles no samples, and skips silence.
class BotMicrophone {
 public:
  // `schedule` outlives the microphone. A `block_duration` of 0 stands for one frame.
  BotMicrophone(const FrameSchedule& schedule, Duration block_duration);

  // Makes `sequence` the next frame. Returns the trace time at which the library sends it.
  Duration PrepareFrame(uint32_t sequence);
  // Call once after each PrepareFrame. Returns the capture time that the library gives that frame.
  TimePoint TakeFrame();

 private:
  const FrameSchedule& schedule_;
  uint64_t block_size_;  // In samples.
  Duration send_age_;
  CaptureTimeline timeline_;
  std::optional<uint32_t> next_sequence_;
  uint32_t first_sequence_ = 0;  // Of the talk spurt.
  uint64_t sample_count_ = 0;    // Since the start of the talk spurt.
};

}  // namespace localemix
