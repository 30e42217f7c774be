#pragma once

#include <vector>

#include "base/ids.h"
#include "base/node.h"
#include "protocol/cipher.h"

namespace localemix {

// Numbered peer packets that are still to be encrypted and sent. It refers to no mutable state of
// the PeerNetwork that filled it, so a thread may send them after it has released that network.
class PeerOutbox {
 public:
  struct Packet {
    NodeId next_hop{};  // The member at `destination`, or kNoNode.
    Address destination;
    const Cipher* cipher = nullptr;  // Null if the datagram is encrypted already.
    PacketKey key;
    uint64_t nonce = 0;
    size_t header_size = 0;
    size_t size = 0;  // Includes the authentication tag.
  };

  // Returns kMaxDatagramSize bytes, valid until AddPacket, which queues a prefix of them.
  MutableByteView ReserveDatagram();
  void AddPacket(const Packet& packet);

  bool IsEmpty() const { return packets_.empty(); }
  // Encrypts the packets, coalesces those for one next hop, passes them to `sink` and empties the
  // outbox. Keeps the order for each destination. Does not flush `sink`.
  void SendPackets(DatagramSink& sink);

 private:
  struct Position {
    NodeId next_hop;
    uint32_t index;  // In `packets_`.
    size_t offset;   // In `datagrams_`.
    auto operator<=>(const Position&) const = default;
  };

  ByteView EncryptPacket(const Position& position);

  std::vector<Packet> packets_;
  std::vector<Position> positions_;
  std::vector<ByteView> group_;  // Encrypted packets for one destination. Empty between calls.
  Bytes datagrams_;              // Those of `packets_` fill its first `used_size_` bytes.
  size_t used_size_ = 0;
};

}  // namespace localemix
