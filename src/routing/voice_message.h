#pragma once

// A message on PeerChannel::kVoice: a frame, the time at which its sender received it, then a
// FanOut.

#include "base/serialization.h"
#include "protocol/media.h"

namespace localemix {

// The other mixers of the receiver's site to which it passes the frame on.
using FanOut = BoundedVector<NodeId, 16>;

// Times are on the sender's clock. `best_delays` is that of `frame`, or empty to omit it. The
// speaker's yaw affects no mix, and is not sent.
void WriteVoiceFrame(const VoiceFrame& frame, const SiteDelays& best_delays, TimePoint receive_time,
                     Writer& writer);
// Returns false if the input is malformed. `frame.payload` points into the input.
[[nodiscard]] bool ReadVoiceMessage(ByteView message, VoiceFrame& frame, TimePoint& receive_time,
                                    FanOut& fan_out);

}  // namespace localemix
