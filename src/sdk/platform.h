#pragma once

// The client library's clock and sockets, for Linux, macOS and Windows. Only platform.cc differs.

#include <cstdint>
#include <optional>
#include <vector>

#include "base/node.h"

namespace localemix {

// Monotonic, and counts suspension, as leases require. Read in user space: CLOCK_BOOTTIME through
// the vDSO, or QueryPerformanceCounter.
TimePoint ReadClientClock();

inline UnixTime ReadUnixTime() {
  return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

using SocketHandle = intptr_t;
inline constexpr size_t kMaxWaitedSockets = 128;

// May return early. `timeout` is below one second.
void WaitUntilReadable(std::span<const SocketHandle> handles, Duration timeout);

// Blocks on the system's resolver. Empty if `host` does not resolve.
std::vector<Address> LookUpHost(const HostName& host);

// A non-blocking TCP connection. Neither call makes progress until it is established.
class StreamSocket {
 public:
  // A failure shows in the result of the first other call.
  StreamSocket(const Address& destination, int send_buffer_size);
  StreamSocket(const StreamSocket&) = delete;
  StreamSocket& operator=(const StreamSocket&) = delete;
  ~StreamSocket();

  // Only on Linux. See net/congestion_control.h.
  void RestartCongestionControl() const;
  // Both return the number of bytes, which may be 0, or nullopt if the connection has ended.
  std::optional<size_t> SendBytes(ByteView bytes) const;
  std::optional<size_t> ReceiveBytes(MutableByteView buffer) const;
  SocketHandle GetHandle() const { return handle_; }

 private:
  SocketHandle handle_;
};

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
  SocketHandle GetHandle() const { return handle_; }

 private:
  SocketHandle handle_ = -1;
  bool is_dual_stack_ = false;
  std::array<uint8_t, kMaxDatagramSize + 1> buffer_{};
};

}  // namespace localemix
