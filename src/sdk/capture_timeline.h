#pragma once

#include <optional>

#include "sdk/device_clock.h"
#include "sdk/frame_pacer.h"

namespace localemix {

struct FrameStamp {
  TimePoint capture_time{};  // Of the first sample.
  uint32_t sequence = 0;     // Counts 20 ms periods from 0, including pauses of the device.
  TimePoint send_time{};     // Hold it, and its successors, until then.
};

// Decides when a microphone's blocks complete a frame, and dates, numbers and paces it. It handles
// no samples, so that load-test bots share it.
//
// Frames follow the device's clock, so that with blocks of 5, 10 or 20 ms a frame never waits for a
// further block. Drift shows in the capture times, and the mixer's jitter buffer absorbs it.
class CaptureTimeline {
 public:
  explicit CaptureTimeline(int sample_rate = kSampleRate)
      : sample_rate_(sample_rate), clock_(DeviceKind::kMicrophone, sample_rate) {}

  // `sample_count` is positive. Returns whether the block follows a pause of the device.
  bool AddBlock(TimePoint now, size_t sample_count);
  bool HasCompleteFrame() const { return pending_ticks_ >= GetTicksPerFrame(); }
  // Consumes the oldest complete frame. Returns nothing if that frame must be dropped, because it
  // overlaps its predecessor after the device's clock has jumped back.
  std::optional<FrameStamp> TakeFrame();

 private:
  void UpdatePacer(TimePoint now, Duration block_duration);
  int64_t GetTicksPerFrame() const { return int64_t{kFrameSamples} * sample_rate_; }
  Duration ToDuration(int64_t ticks) const {
    return FromSamples(static_cast<double>(ticks) / sample_rate_);
  }

  int sample_rate_;
  DeviceClock clock_;
  FramePacer pacer_;
  int64_t burst_count_ = 0;             // Consecutive blocks of `pacer_` that were bursts of calls.
  TimePoint burst_end_ = kDistantPast;  // Earlier calls belong to the last block of `pacer_`.
  int64_t pending_ticks_ = 0;  // Not yet in a frame. A second has kSampleRate * sample_rate_ ticks.
  std::optional<FrameStamp> last_frame_;
};

}  // namespace localemix
