#pragma once

#include <linux/filter.h>
#include <linux/if_packet.h>

#include <deque>

#include "loadtest/link_port.h"

namespace localemix {

// Reads the datagrams for virtual addresses from a packet ring on the loopback device. The kernel
// copies each inside its sender's system call and frees it on that core, so reading takes no
// system call and touches none of the kernel's buffers. Not thread-safe.
class CaptureRing {
 public:
  // Returns `count` rings for the port of `socket`, which discards everything from now on. The
  // classic BPF program `steering_code` returns the index of a datagram's ring.
  static Result<std::vector<CaptureRing>> Open(UdpSocket socket, size_t count,
                                               std::span<const sock_filter> steering_code);

  // As in LinkPort.
  std::span<const CapturedDatagram> ReceiveBatch();
  uint64_t CountDrops();

 private:
  Result<> OpenSocket(uint16_t udp_port);
  tpacket2_hdr& GetFrame(size_t position) const;
  // Returns the Ethernet frame after its offload header, or nothing if it was truncated.
  ByteView ReadPacket(const tpacket2_hdr& frame);
  void AppendDatagrams(TimePoint send_time, ByteView packet);

  std::shared_ptr<UdpSocket> discarding_socket_;  // Prevents ICMP errors.
  FileDescriptor socket_;
  std::shared_ptr<uint8_t> memory_;
  size_t released_position_ = 0;  // The frames from here to `position_` hold the last batch.
  size_t position_ = 0;
  UnixTime clock_origin_{};
  std::deque<Bytes> large_packets_;  // Of the last batch.
  std::vector<CapturedDatagram> batch_;
  uint64_t drop_count_ = 0;
};

}  // namespace localemix
