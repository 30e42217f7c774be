#pragma once

#include <sys/socket.h>

#include "base/address.h"
#include "net/next_hop_table.h"
#include "net/xdp_queue.h"

namespace localemix {

// Sends a UDP socket's IPv4 datagrams past the kernel's IP stack, where they are routed through one
// interface. Not thread-safe.
class XdpSender {
 public:
  // `local_address` is that of the UDP socket. A queue of the interface can have only one sender.
  static Result<XdpSender> Open(const std::string& interface_name, uint32_t queue_index,
                                const Address& local_address);

  // As SendMessagesBefore in deadline_send.h. Each message has one iovec. The messages that AF_XDP
  // cannot take leave through `udp_socket`.
  int SendMessagesBefore(int udp_socket, std::span<mmsghdr> messages, TimePoint deadline);

 private:
  XdpSender(NextHopTable next_hops, XdpQueue queue, const Address& local_address)
      : next_hops_(std::move(next_hops)), queue_(std::move(queue)), local_address_(local_address) {}

  std::optional<in_addr> FindSourceAddress(const msghdr& message) const;
  bool TryAddFrame(TimePoint now, const msghdr& message);

  NextHopTable next_hops_;
  XdpQueue queue_;
  Address local_address_;
  uint16_t next_ip_id_ = 0;
};

}  // namespace localemix
