#pragma once

#include "loadtest/host_layout.h"
#include "loadtest/loopback_injector.h"
#include "net/udp_socket.h"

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

  // Returns a socket for each relay thread, all with one port on the loopback device. A datagram
  // for another host reaches the thread that serves that host, and the others are spread by link.
  static Result<std::vector<UdpSocket>> BindSockets(const HostLayout& hosts);

  // `injector`, if present, does the sending.
  explicit RelaySocket(UdpSocket socket, std::optional<LoopbackInjector> injector = {})
      : socket_(std::move(socket)), injector_(std::move(injector)) {}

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

  UdpSocket socket_;
  uint16_t port_ = socket_.GetLocalAddress().port;
  std::optional<LoopbackInjector> injector_;
  UnixTime clock_origin_{};
  Batch input_{.size = kDatagramBatchSize};
  Batch output_;
  std::array<Datagram, kDatagramBatchSize> received_;
  uint64_t unsent_count_ = 0;
};

}  // namespace localemix
