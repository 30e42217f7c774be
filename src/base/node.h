#pragma once

// The boundary between the sans-I/O state machines and their drivers: the event loops on real
// sockets, and the simulator.

#include <array>
#include <cstddef>

#include "base/address.h"
#include "base/bytes.h"
#include "base/time.h"

namespace localemix {

inline constexpr size_t kMaxDatagramSize = 1200;
using DatagramBuffer = std::array<uint8_t, kMaxDatagramSize>;

// Copies outgoing datagrams. The driver sends them, at the latest, when Node::Poll returns.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;

  // The datagram must leave before `deadline` on the node's clock, or not at all.
  virtual void SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) = 0;

  // Sends what is queued now, without waiting for Node::Poll to return.
  virtual void Flush() {}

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

  // Does the work that is due and returns when more will be. `now` never decreases.
  virtual TimePoint Poll(TimePoint now) = 0;
};

}  // namespace localemix
