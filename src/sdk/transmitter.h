#pragma once

#include <optional>

#include "codec/opus_codec.h"
#include "protocol/voice_reach.h"
#include "sdk/target_history.h"
#include "sdk/voice_detector.h"

namespace localemix {

struct EncodedVoice : FrameStamp {
  ByteView payload;  // Valid until the next frame.
  float range = kMaxVoiceRange;
  SpeechTargets targets;
};

struct MicrophoneStatus {
  float level_db = -127;
  bool is_transmitting = false;
};

inline float SelectShorterRange(float first, float second) { return std::min(first, second); }
using RangeHistory = SettingHistory<float, SelectShorterRange>;  // In metres.

// Decides which microphone frames are sent, and encodes them.
class Transmitter {
 public:
  explicit Transmitter(TransmitMode mode) : gate_(mode), target_history_(mode) {}

  // Both apply to the audio that is captured from `now` on. Thread-safe.
  void SetMode(TimePoint now, TransmitMode mode) {
    target_history_.SetMode(now, mode);
    gate_.SetMode(now, mode);
  }
  void SetTargets(TimePoint now, const SpeechTargets& targets) {
    target_history_.SetTargets(now, targets);
  }
  SpeechTargets FindTargets(const MicrophoneFrame& frame) const;
  void DiscardFramesBefore(TimePoint time) { gate_.DiscardFramesBefore(time); }
  bool HasDiscardedVoice() const { return gate_.HasDiscardedVoice(); }
  // Thread-safe.
  bool IsOffSince(TimePoint time) { return gate_.IsOffSince(time); }

  RangeHistory& GetRanges() { return ranges_; }

  // Call for every frame. Applies the TransmitGate to it in place.
  std::optional<EncodedVoice> EncodeFrame(TimePoint now, MicrophoneFrame& frame);

  // Describes the last frame, or silence if the microphone has stopped.
  MicrophoneStatus GetMicrophoneStatus(TimePoint now) const;
  bool IsMicrophoneRunning(TimePoint now) const;

  // When to look for the next frame. The audio thread cannot signal one without a system call.
  TimePoint GetNextPollTime(TimePoint now) const;

 private:
  TransmitGate gate_;
  TargetHistory target_history_;
  RangeHistory ranges_{kMaxVoiceRange};
  float range_ = kMaxVoiceRange;  // These two are of the last frame that was sent.
  SpeechTargets targets_;
  VoiceDetector detector_;
  AudioEncoder encoder_;
  MicrophoneStatus status_;
  bool is_in_spurt_ = false;
  bool needs_silent_frame_ = false;        // The spurt cannot end with the last frame.
  TimePoint send_time_ = kDistantPast;     // Of the last frame.
  TimePoint capture_time_ = kDistantPast;  // Of the last frame.
  WindowedRange recent_ages_;              // Samples from a frame's capture until its encoding.
  std::array<uint8_t, kMaxVoicePayloadSize> payload_{};
};

}  // namespace localemix
