#pragma once

#include <sys/socket.h>

#include <array>
#include <functional>
#include <memory>
#include <span>

#include "base/node.h"
#include "net/file_descriptor.h"
#include "net/local_address_table.h"
#include "net/socket_address.h"

namespace localemix {

// About 60 ms of the uplink packets of 6,400 players, with the kernel's overhead for each.
inline constexpr int kSocketBufferSize = 8 << 20;
class XdpSender;

// Datagrams per recvmmsg or sendmmsg call.
inline constexpr size_t kDatagramBatchSize = 64;

// The storage for one recvmmsg call, about 90 KiB. One instance can serve many sockets.
class ReceiveBuffer {
 public:
  ReceiveBuffer();
  ReceiveBuffer(const ReceiveBuffer&) = delete;
  ReceiveBuffer& operator=(const ReceiveBuffer&) = delete;

 private:
  friend class UdpSocket;

  struct Slot {
    iovec vector;
    SocketAddress source;
    alignas(cmsghdr)
        std::array<uint8_t, CMSG_SPACE(sizeof(timespec)) + LocalAddressTable::kControlSize> control;
    DatagramBuffer data;
  };

  void ResetHeader(size_t index);

  std::array<mmsghdr, kDatagramBatchSize> headers_;
  std::array<Slot, kDatagramBatchSize> slots_;
  std::array<ReceivedDatagram, kDatagramBatchSize> datagrams_;
};

// A non-blocking UDP socket with large buffers. Send through a UdpSink, from any thread.
class UdpSocket {
 public:
  // Port 0 picks a free port. The address [::] serves IPv4 as well. `configure` may set further
  // socket options first, and returns false if that fails.
  static Result<UdpSocket> Bind(const Address& address,
                                const std::function<bool(int descriptor)>& configure = {});

  Address GetLocalAddress() const;
  int GetDescriptor() const { return descriptor_.GetValue(); }
  // Null unless the socket is bound to a wildcard address.
  const std::shared_ptr<LocalAddressTable>& GetAddressTable() const { return address_table_; }
  // Lets either socket answer the datagrams of the other. Call before any other use.
  void ShareAddressTable(const UdpSocket& other) { address_table_ = other.address_table_; }
  // Sends through an XdpSender. Call before creating the socket's UdpSink, and create only one.
  Result<> EnableXdp(const std::string& interface_name, uint32_t queue_index);
  const std::shared_ptr<XdpSender>& GetXdpSender() const { return xdp_sender_; }
  // Datagrams that the kernel dropped because the receive buffer was full.
  uint64_t GetDropCount() const;

  // Returns queued datagrams, valid until `buffer` is used again; fewer than kDatagramBatchSize
  // only if that empties the queue. Their arrival is the kernel's receive timestamp. A datagram
  // over kMaxDatagramSize has empty `data`.
  std::span<ReceivedDatagram> ReceiveBatch(ReceiveBuffer& buffer);

 private:
  explicit UdpSocket(FileDescriptor descriptor);

  FileDescriptor descriptor_;
  std::shared_ptr<LocalAddressTable> address_table_;
  std::shared_ptr<XdpSender> xdp_sender_;
  UnixTime clock_origin_;  // As of the last time that the queue was empty.
};

// Converts the kernel's wall-clock `timestamp` of a datagram that is read at `now`. The origins
// are ReadClockOrigin() from before the datagram arrived, and from now. If the wall clock was
// stepped in between, the result is `now`: a late arrival only overestimates a delay.
TimePoint ToArrivalTime(UnixTime timestamp, UnixTime previous_origin, UnixTime origin,
                        TimePoint now);

}  // namespace localemix
