#pragma once

// A message on PeerChannel::kVoice: a frame, the time at which its sender received it, then a
// FanOut. A reader ignores further bytes, which are fields of a later release.

#include "base/serialization.h"
#include "protocol/media.h"

namespace localemix {

struct FanOut {
  // The other mixers of the receiver's site to which it passes the frame on.
  BoundedVector<NodeId, 16> mixers;
  bool skips_receiver = false;  // The receiver is only the gateway, and no subscriber.
  LOCALEMIX_FIELDS(mixers, skips_receiver)
  bool operator==(const FanOut&) const = default;
};

// Times are on the sender's clock. `best_delays` is that of `frame`, or empty to omit it. The
// speaker's yaw affects no mix, and is not sent.
void WriteVoiceFrame(const VoiceFrame& frame, const SiteDelays& best_delays, TimePoint receive_time,
                     Writer& writer);
// Returns false if the input is malformed. `frame.payload` points into the input.
[[nodiscard]] bool ReadVoiceMessage(ByteView message, VoiceFrame& frame, TimePoint& receive_time,
                                    FanOut& fan_out);

}  // namespace localemix
