#pragma once

#include <algorithm>
#include <optional>

#include "protocol/attachment_packets.h"

namespace localemix {

// Keeps a link's newest voice frame, and repeats it in each packet until the mixer has echoed one
// of them. That protects the last frame of a spurt, whose loss no successor would reveal. Once the
// frame is too late to be played, only its header is repeated. The first packets of a frame also
// carry its predecessor, unless that has been echoed.
class VoiceRepeater {
 public:
  void SetFrame(TimePoint now, const UplinkVoice& voice) {
    const bool carries_previous = voice.spurt_index > 0 && voice.sequence == voice_.sequence + 1 &&
                                  voice.range == voice_.range &&
                                  now - first_send_time_ <= kMaxRepeatDelay &&
                                  voice.payload.size() + payload_.size() <= kMaxVoicePayloadSize;
    previous_send_time_ = carries_previous ? first_send_time_ : kDistantPast;
    previous_payload_ = payload_;
    voice_ = voice;
    payload_.assign(voice.payload.begin(), voice.payload.end());
    first_send_time_ = now;
  }

  // The frame for a packet that is sent at `now`.
  std::optional<UplinkVoice> GetFrame(TimePoint now, TimePoint newest_echo) const {
    if (newest_echo >= first_send_time_) return std::nullopt;
    UplinkVoice voice = voice_;
    voice.age += now - first_send_time_;
    voice.payload = now - first_send_time_ <= kMaxRepeatDelay ? ByteView(payload_) : ByteView();
    if (newest_echo < previous_send_time_ && now - first_send_time_ < kFrameDuration)
      voice.previous_payload = previous_payload_;
    return voice;
  }

 private:
  static constexpr Duration kMaxRepeatDelay = 250ms;

  TimePoint first_send_time_ = kDistantPast;
  UplinkVoice voice_;
  BoundedVector<uint8_t, kMaxVoicePayloadSize> payload_;
  TimePoint previous_send_time_ = kDistantPast;
  BoundedVector<uint8_t, kMaxVoicePayloadSize> previous_payload_;
};

}  // namespace localemix
