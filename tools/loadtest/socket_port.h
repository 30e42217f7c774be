#pragma once

#include "loadtest/control_message.h"
#include "loadtest/link_port.h"

namespace localemix {

// A LinkPort on an ordinary socket, which needs no privileges. One that is bound to the wildcard
// address tells each datagram's destination.
class SocketPort final : public LinkPort {
 public:
  explicit SocketPort(UdpSocket socket) : socket_(std::move(socket)) {}

  std::span<const CapturedDatagram> ReceiveBatch() override;
  void SendDatagram(EndpointId source, const Address& destination, ByteView data) override;
  void Flush() override;
  uint64_t CountDrops() override { return socket_.GetDropCount() + unsent_count_; }

 private:
  struct Slot {
    iovec vector;
    SocketAddress address;
    ControlBuffer control;
    DatagramBuffer data;
  };
  struct Batch {
    msghdr& ResetHeader(size_t index);

    std::array<mmsghdr, kDatagramBatchSize> headers;
    std::array<Slot, kDatagramBatchSize> slots;
    size_t size = 0;
  };

  UdpSocket socket_;
  UnixTime clock_origin_{};
  Batch input_{.size = kDatagramBatchSize};
  Batch output_;
  std::array<CapturedDatagram, kDatagramBatchSize> received_;
  uint64_t unsent_count_ = 0;
};

}  // namespace localemix
