#pragma once

#include <atomic>
#include <optional>

#include "codec/opus_codec.h"
#include "sdk/capture.h"
#include "sdk/voice_detector.h"

namespace localemix {

enum class TransmitMode : uint8_t { kVoiceActivity, kOff, kOn, kMaxValue = kOn };

struct EncodedVoice {
  TimePoint capture_time{};
  uint32_t sequence = 0;
  ByteView payload;  // Valid until the next frame.
};

struct MicrophoneStatus {
  float level_db = -127;
  bool is_transmitting = false;
};

// Decides which microphone frames are sent, and numbers and encodes them.
class Transmitter {
 public:
  explicit Transmitter(TransmitMode mode) : mode_(mode) {}

  // Thread-safe.
  void SetMode(TransmitMode mode) { mode_ = mode; }

  // Call for every frame. Fades the first and the last frame of a talk spurt in place.
  std::optional<EncodedVoice> EncodeFrame(MicrophoneFrame& frame);

  // Describes the last frame, or silence if the microphone has stopped.
  MicrophoneStatus GetMicrophoneStatus(TimePoint now) const;

  // When to look for the next frame. The audio thread cannot signal one without a system call.
  TimePoint GetNextPollTime(TimePoint now) const;

 private:
  bool IsMicrophoneStopped(TimePoint now) const;
  // Returns false for a frame that overlaps its predecessor, after the device's clock jumped back.
  bool AdvanceSequence(TimePoint capture_time);

  std::atomic<TransmitMode> mode_;
  VoiceDetector detector_;
  AudioEncoder encoder_;
  bool is_active_ = false;
  float power_ = 0;  // The mean square of the last frame.
  uint32_t sequence_ = 0;
  std::optional<TimePoint> capture_time_;  // Of the last frame.
  std::array<uint8_t, kMaxVoicePayloadSize> payload_{};
};

}  // namespace localemix
