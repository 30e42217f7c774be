#pragma once

// Datagrams inside a TLS connection, for networks that block UDP. A frame is the datagram's size in
// 2 bytes, the sender's clock in milliseconds in 4, both little-endian, and the datagram.

#include <functional>
#include <optional>

#include "base/node.h"

namespace localemix {

struct TunnelConfig {
  // A sender drops datagrams while its socket is full, which also holds the unacknowledged ones.
  // With the kernel's overhead for each, this suffices for 250 datagrams in a round trip.
  int send_buffer_size = 128 << 10;
  // On Linux, the socket is also full while this many bytes await their first transmission.
  int max_unsent_size = 16 << 10;
  int receive_buffer_size = 32 << 10;         // Of the gateway.
  Duration congestion_restart_interval = 4s;  // See RestartCongestionControl.
  // A receiver drops a datagram that retransmissions or queues have delayed by more than this.
  Duration max_extra_delay = 200ms;
  // A larger delay that lasts this long without falling is the route's own, and not a stall's.
  Duration rise_confirmation_time = 300ms;
  Duration min_delay_fall = 50ms;  // A smaller fall is jitter.
  // A smaller rise is the route's own after one to two of these.
  Duration delay_window = 5s;
  // Both ends close a tunnel through which the mixer has sent nothing for this long. It exceeds the
  // client's probe interval.
  Duration idle_timeout = 5s;
};
inline constexpr TunnelConfig kTunnelConfig;

// `datagram` has 1 to kMaxDatagramSize bytes.
Bytes MakeTunnelFrame(TimePoint now, ByteView datagram);

// Splits one direction of a tunnel into datagrams, and drops the late ones.
class TunnelReader {
 public:
  // Returns false if the stream is malformed. It cannot continue then.
  [[nodiscard]] bool ReadBytes(TimePoint now, ByteView bytes,
                               const std::function<void(ByteView datagram)>& deliver);

 private:
  bool IsLate(TimePoint now, uint32_t send_time_ms);

  Bytes partial_;  // Less than one frame between calls.
  // Transit times include the offset between the two clocks, so they count from the first one.
  std::optional<uint32_t> first_transit_ms_;
  Duration lowest_transit_{};
  Duration previous_lowest_transit_{};
  TimePoint window_end_ = kDistantPast;
  // Every frame since `late_time_` has been late, with at least about `late_transit_`.
  TimePoint late_time_ = kDistantFuture;
  Duration late_transit_ = Duration::max();
};

}  // namespace localemix
