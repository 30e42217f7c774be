#pragma once

// A message on PeerChannel::kVoice: a frame, then a FanOut.

#include "base/serialization.h"
#include "protocol/media.h"

namespace localemix {

// The other mixers of the receiver's site to which it passes the frame on.
using FanOut = BoundedVector<NodeId, 16>;

// Times are on the sender's clock.
void WriteVoiceFrame(const VoiceFrame& frame, Writer& writer);
// These return false if the input is malformed. `frame.payload` points into the input.
[[nodiscard]] bool ReadVoiceFrame(Reader& reader, VoiceFrame& frame);
[[nodiscard]] bool ReadVoiceMessage(ByteView message, VoiceFrame& frame, FanOut& fan_out);

}  // namespace localemix
