#pragma once

#include <deque>
#include <mutex>

#include "sdk/capture.h"

namespace localemix {

enum class TransmitMode : uint8_t { kVoiceActivity, kOff, kOn, kMaxValue = kOn };

// Silences each sample that the transmit mode did not pass at that sample's capture time. A block
// reaches the library up to a second later, so the mode at that time would be the wrong one.
// Where the capture time is uncertain, the mode must pass the sample at every possible one.
class TransmitGate {
 public:
  explicit TransmitGate(TransmitMode mode) : changes_{{kDistantPast, mode}} {}

  // Thread-safe.
  void SetMode(TimePoint now, TransmitMode mode);
  // Thread-safe. Whether the mode has been kOff from `time` until now.
  bool IsOffSince(TimePoint time);
  // Silences, without a fade, each frame that may have started before `time`.
  void DiscardFramesBefore(TimePoint time) { discard_time_ = time; }

  // Call for every frame. Fades use only samples that pass. Returns the index after the last sample
  // that is not silenced, or 0 if all are.
  size_t GateFrame(MicrophoneFrame& frame, bool has_voice);
  // Whether only DiscardFramesBefore has silenced the last frame.
  bool HasDiscardedVoice() const { return has_discarded_voice_; }

 private:
  struct ModeChange {
    TimePoint time;
    TransmitMode mode;
  };
  using SampleMask = std::array<bool, kFrameSamples>;

  // Voice activity passes the first `voice_length` samples.
  SampleMask SelectSamples(const MicrophoneFrame& frame, size_t voice_length);
  // Adds the end of `previous_frame_` to the start of `frame`, reversed and faded out.
  void AddMirroredFade(MicrophoneFrame& frame) const;

  std::mutex mutex_;                // Guards `changes_`.
  std::deque<ModeChange> changes_;  // Oldest first. Never empty.
  TimePoint discard_time_ = kDistantPast;
  bool had_voice_ = false;
  bool has_discarded_voice_ = false;
  float gain_ = 0;
  MicrophoneFrame previous_frame_{};  // After gating.
};

}  // namespace localemix
