#pragma once

#include <vector>

#include "base/node.h"
#include "protocol/cipher.h"

namespace localemix {

// Numbered peer packets that are still to be encrypted and sent. It refers to no mutable state of
// the PeerNetwork that filled it, so a thread may send them after it has released that network.
class PeerOutbox {
 public:
  struct Packet {
    Address destination;
    const Cipher* cipher = nullptr;  // Null if the datagram is encrypted already.
    PacketKey key;
    uint64_t nonce = 0;
    size_t header_size = 0;
    size_t size = 0;  // Includes the authentication tag.
  };

  // Returns kMaxDatagramSize bytes, valid until AddPacket, which queues a prefix of them.
  MutableByteView ReserveDatagram();
  void AddPacket(Packet packet);

  bool IsEmpty() const { return packets_.empty(); }
  // Encrypts the packets, passes them to `sink` and empties the outbox. Does not flush `sink`.
  void SendPackets(DatagramSink& sink);

 private:
  std::vector<Packet> packets_;
  Bytes datagrams_;  // Those of `packets_` fill its first `used_size_` bytes.
  size_t used_size_ = 0;
};

}  // namespace localemix
