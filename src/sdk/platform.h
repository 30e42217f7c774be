#pragma once

// The client library's clock and socket, for Linux and Windows. A port changes only platform.cc.

#include <cstdint>
#include <optional>

#include "base/node.h"

namespace localemix {

// Monotonic, and counts suspension, as leases require. Read in user space: CLOCK_BOOTTIME through
// the vDSO, or QueryPerformanceCounter.
TimePoint ReadClientClock();

inline UnixTime ReadUnixTime() {
  return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

// A non-blocking UDP socket for IPv4 and, where the host supports it, IPv6.
class ClientSocket final : public DatagramSink {
 public:
  struct Datagram {
    Address source;
    ByteView data;  // Valid until the next call of ReceiveDatagram.
  };

  // Throws std::system_error.
  ClientSocket();
  ClientSocket(const ClientSocket&) = delete;
  ClientSocket& operator=(const ClientSocket&) = delete;
  ~ClientSocket() override;

  // A send error counts as packet loss.
  void SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) override;
  // An oversized datagram is truncated to kMaxDatagramSize + 1 bytes or dropped.
  std::optional<Datagram> ReceiveDatagram();
  // May return early. `timeout` is below one second.
  void WaitForDatagram(Duration timeout) const;

 private:
  intptr_t handle_ = -1;
  bool is_dual_stack_ = false;
  std::array<uint8_t, kMaxDatagramSize + 1> buffer_{};
};

}  // namespace localemix
