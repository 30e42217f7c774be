#pragma once

// Datagrams on the emulated network.

#include "base/address.h"
#include "base/node.h"
#include "base/serialization.h"

namespace localemix {

// A server's NodeId, or a number after those for a bot group. 0 is no endpoint.
enum class EndpointId : uint32_t {};

constexpr EndpointId ToEndpoint(NodeId node_id) { return EndpointId{ToInteger(node_id)}; }
constexpr NodeId ToNodeId(EndpointId endpoint) { return NodeId{ToInteger(endpoint)}; }

// Each endpoint has a virtual address in 127.64.0.0/16, in which the port has no meaning.
inline constexpr uint32_t kVirtualNetwork = 0x7F400000;

constexpr Address ToVirtualAddress(EndpointId endpoint, uint16_t port = 1) {
  return MakeIpv4Address(kVirtualNetwork + ToInteger(endpoint), port);
}

// Returns endpoint 0 unless `address` is virtual.
constexpr EndpointId FromVirtualAddress(const Address& address) {
  const auto endpoint = static_cast<EndpointId>(address.ip[14] << 8 | address.ip[15]);
  return ToVirtualAddress(endpoint).ip == address.ip ? endpoint : EndpointId{};
}

// A time after every event of a run.
inline constexpr Duration kNever = kDistantFuture.time_since_epoch();

struct LinkDatagram {
  // For a server: when to deliver it. For a bot group, which emulates the link: when it was sent.
  Duration time{};
  EndpointId source{};
  EndpointId destination{};
  ByteView data;
  // While `time` is the send time: the wait in the sender's PacketLimiter, or kNever if dropped.
  Duration queue_delay{};
  LOCALEMIX_FIELDS(time, source, destination, data, queue_delay)
};

class LinkSink {
 public:
  virtual ~LinkSink() = default;

  // Copies `datagram.data`.
  virtual void ForwardDatagram(const LinkDatagram& datagram) = 0;
};

// A batch is a sequence of serialized LinkDatagram values.
inline void AppendToBatch(const LinkDatagram& datagram, Bytes& batch) {
  constexpr size_t kMaxHeaderSize = 34;
  const size_t offset = batch.size();
  batch.resize(offset + kMaxHeaderSize + datagram.data.size());
  batch.resize(offset + SerializeTo(datagram, MutableByteView(batch).subspan(offset))->size());
}

// Stops at the first malformed element.
template <typename Visitor>
void VisitBatch(ByteView batch, const Visitor& visit) {
  Reader reader(batch);
  for (LinkDatagram datagram; reader.Read(datagram) && datagram.data.size() <= kMaxDatagramSize;) {
    visit(datagram);
  }
}

}  // namespace localemix
