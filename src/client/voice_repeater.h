#pragma once

#include <algorithm>
#include <optional>

#include "protocol/attachment_packets.h"

namespace localemix {

// Keeps a link's newest voice frame, and repeats it in each packet until the mixer has echoed one
// of them. That protects the last frame of a spurt, whose loss no successor would reveal. Once the
// frame is too late to be played, only its header is repeated.
class VoiceRepeater {
 public:
  void SetFrame(TimePoint now, const UplinkVoice& voice) {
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
    return voice;
  }

 private:
  static constexpr Duration kMaxRepeatDelay = 250ms;

  TimePoint first_send_time_ = kDistantPast;
  UplinkVoice voice_;
  BoundedVector<uint8_t, kMaxVoicePayloadSize> payload_;
};

}  // namespace localemix
