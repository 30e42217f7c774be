#pragma once

#include <algorithm>

#include "base/time.h"

namespace localemix {

// Decides whether the frames for one site all pass its gateway. That adds a hop, and saves packets
// only if the gateway's packets then hold several frames. Otherwise frames go to their subscribers.
class SiteLoadMeter {
 public:
  // `get_packet_rate()` returns what the link to the gateway may send, per second.
  void CountFrame(TimePoint now, const auto& get_packet_rate) {
    ++frame_count_;
    if (now < start_ + kInterval) return;
    const double frames_per_packet = frame_count_ / ToSeconds(now - start_) /
                                     std::min<double>(get_packet_rate(), kMaxPacketRate);
    uses_gateway_ =
        frames_per_packet > (uses_gateway_ ? kExitFramesPerPacket : kEntryFramesPerPacket);
    frame_count_ = 0;
    start_ = now;
  }
  bool UsesGateway() const { return uses_gateway_; }

 private:
  static constexpr Duration kInterval = 200ms;
  static constexpr double kMaxPacketRate = 800;  // A mixer sends twice in a slot.
  static constexpr double kEntryFramesPerPacket = 4;
  static constexpr double kExitFramesPerPacket = 3;

  TimePoint start_ = kDistantPast;
  int frame_count_ = 0;
  bool uses_gateway_ = false;
};

}  // namespace localemix
