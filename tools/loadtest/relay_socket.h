#pragma once

#include <memory>

#include "net/udp_socket.h"
#include "testbed/link_datagram.h"

namespace localemix {

// One socket that stands for every virtual address. It tells to which of them a datagram was sent,
// and sends from any of them, so that one system call serves many links. Not thread-safe.
class RelaySocket {
 public:
  struct Datagram {
    TimePoint send_time{};  // The kernel's timestamp.
    Address source;
    EndpointId destination{};
    ByteView data;
  };

  // Listens on the loopback device only. Port 0 picks an unused port. The kernel spreads senders
  // over the sockets that share a port.
  static Result<std::unique_ptr<RelaySocket>> Bind(uint16_t port);

  // Of the sockets that share this one's port, only the first receives from now on.
  Result<> SteerToFirstSocket();

  uint16_t GetPort() const { return socket_.GetLocalAddress().port; }
  uint64_t GetDropCount() const { return socket_.GetDropCount() + unsent_count_; }

  // The result is valid until the next call.
  std::span<const Datagram> ReceiveBatch();
  // Flushes when the batch is full.
  void SendDatagram(EndpointId source, const Address& destination, ByteView data);
  void Flush();

 private:
  struct Slot {
    iovec vector;
    SocketAddress address;
    alignas(cmsghdr)
        std::array<uint8_t, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in_pktinfo))> control;
    DatagramBuffer data;
  };
  struct Batch {
    msghdr& ResetHeader(size_t index);

    std::array<mmsghdr, kDatagramBatchSize> headers;
    std::array<Slot, kDatagramBatchSize> slots;
    size_t size = 0;
  };

  explicit RelaySocket(UdpSocket socket) : socket_(std::move(socket)) {}

  UdpSocket socket_;
  UnixTime clock_origin_{};
  Batch input_{.size = kDatagramBatchSize};
  Batch output_;
  std::array<Datagram, kDatagramBatchSize> received_;
  uint64_t unsent_count_ = 0;
};

}  // namespace localemix
