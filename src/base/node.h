#pragma once

// The boundary between the sans-I/O state machines and their drivers: the event loops on real
// sockets, and the simulator.

#include <algorithm>
#include <array>
#include <cstddef>
#include <optional>

#include "base/address.h"
#include "base/bytes.h"
#include "base/time.h"

namespace localemix {

inline constexpr size_t kMaxDatagramSize = 1200;
using DatagramBuffer = std::array<uint8_t, kMaxDatagramSize>;

// Returns a prefix of `buffer`, which is empty if `datagram` does not fit.
inline MutableByteView CopyDatagram(ByteView datagram, DatagramBuffer& buffer) {
  if (datagram.size() > buffer.size()) return {};
  return {buffer.data(), std::copy(datagram.begin(), datagram.end(), buffer.data())};
}

struct ReceivedDatagram {
  TimePoint arrival{};  // When it reached the host.
  Address source;
  MutableByteView data;
  // Set once Node::PrepareDatagram has authenticated and decrypted `data`: whose key it used.
  // For a datagram between servers: one bit for each authentic packet in it.
  std::optional<uint64_t> key_owner;
};

// Copies outgoing datagrams. The driver sends them, at the latest, when Node::Poll returns.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;

  // The datagram must leave before `deadline` on the node's clock, or not at all.
  virtual void SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) = 0;

  // As Send, but consecutive calls for one destination may share a pass through the network stack.
  // A socket group on the same host then steers all of those datagrams as it does the first.
  virtual void SendSegment(const Address& destination, ByteView datagram) {
    Send(destination, datagram);
  }

  // Sends what is queued now, without waiting for Node::Poll to return.
  virtual void Flush() {}
  // The node has had proof that a recent datagram of its own has arrived.
  virtual void ConfirmDelivery() {}
  // Returns the latest finite deadline of the datagrams that have expired, or that the kernel has
  // refused, since the previous call.
  virtual std::optional<TimePoint> TakeMissedDeadline() { return std::nullopt; }

  void Send(const Address& destination, ByteView datagram) {
    SendBefore(destination, datagram, kDistantFuture);
  }
};

// A state machine. Its driver calls it from one thread at a time.
class Node {
 public:
  virtual ~Node() = default;

  // `arrival` is when the datagram reached the host. It may precede the last Poll, but not follow
  // the next one. The driver calls Poll after each batch of datagrams.
  virtual void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) = 0;

  // ReceiveDatagram in two steps. A driver may call the first from several threads at once, while
  // it calls nothing else.
  virtual void PrepareDatagram(ReceivedDatagram& /*datagram*/) const {}
  virtual void ReceivePreparedDatagrams(std::span<const ReceivedDatagram> datagrams) {
    for (const ReceivedDatagram& datagram : datagrams)
      ReceiveDatagram(datagram.arrival, datagram.source, datagram.data);
  }

  // Does the work that is due and returns when more will be. `now` never decreases.
  virtual TimePoint Poll(TimePoint now) = 0;
};

// A Node that implements the two steps instead of ReceiveDatagram.
class TwoStepNode : public Node {
 public:
  void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView data) final {
    DatagramBuffer buffer;
    ReceivedDatagram datagram{arrival, source, CopyDatagram(data, buffer)};
    PrepareDatagram(datagram);
    ReceivePreparedDatagrams({&datagram, 1});
  }
  void ReceivePreparedDatagrams(std::span<const ReceivedDatagram> datagrams) override = 0;
};

}  // namespace localemix
