#pragma once

#include <deque>
#include <mutex>

#include "sdk/capture.h"

namespace localemix {

enum class TransmitMode : uint8_t { kVoiceActivity, kOff, kOn, kMaxValue = kOn };

// Silences each sample that the transmit mode did not pass at that sample's capture time. A block
// reaches the library up to a second later, so the mode at that time would be the wrong one.
class TransmitGate {
 public:
  explicit TransmitGate(TransmitMode mode) : changes_{{kDistantPast, mode}} {}

  // Thread-safe.
  void SetMode(TimePoint now, TransmitMode mode);

  // Call for every frame. Fades lie inside the intervals that pass. Returns the index after the
  // last sample that passes, or 0 if none does.
  size_t GateFrame(MicrophoneFrame& frame, bool has_voice);

 private:
  struct ModeChange {
    TimePoint time;
    TransmitMode mode;
  };
  using SampleMask = std::array<bool, kFrameSamples>;

  // Voice activity passes the first `voice_length` samples.
  SampleMask SelectSamples(TimePoint capture_time, size_t voice_length);

  std::mutex mutex_;                // Guards `changes_`.
  std::deque<ModeChange> changes_;  // Oldest first. Never empty.
  bool had_voice_ = false;
  float gain_ = 0;
};

}  // namespace localemix
