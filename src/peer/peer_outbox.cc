#include "peer/peer_outbox.h"

#include "peer/peer_datagram.h"

namespace localemix {

MutableByteView PeerOutbox::ReserveDatagram() {
  if (datagrams_.size() < used_size_ + kMaxDatagramSize)
    datagrams_.resize(used_size_ + kMaxDatagramSize);
  return MutableByteView(datagrams_).subspan(used_size_, kMaxDatagramSize);
}

void PeerOutbox::AddPacket(const Packet& packet) {
  LOCALEMIX_CHECK(packet.size <= kMaxDatagramSize);
  positions_.push_back({packet.next_hop, static_cast<uint32_t>(packets_.size()), used_size_});
  used_size_ += packet.size;
  packets_.push_back(packet);
}

ByteView PeerOutbox::EncryptPacket(const Position& position) {
  const Packet& packet = packets_[position.index];
  const MutableByteView data = MutableByteView(datagrams_).subspan(position.offset, packet.size);
  if (packet.cipher == nullptr) return data;
  const MutableByteView ciphertext = data.subspan(packet.header_size);
  packet.cipher->Encrypt(packet.key, packet.nonce, data.first(packet.header_size),
                         ciphertext.first(ciphertext.size() - kAuthenticationTagSize), ciphertext);
  return data;
}

void PeerOutbox::SendPackets(DatagramSink& sink) {
  std::sort(positions_.begin(), positions_.end());
  DatagramBuffer buffer;
  for (auto position = positions_.begin(); position != positions_.end(); group_.clear()) {
    const Address& destination = packets_[position->index].destination;
    while (position != positions_.end() && packets_[position->index].destination == destination)
      group_.push_back(EncryptPacket(*position++));
    for (std::span<const ByteView> remainder = group_; !remainder.empty();)
      sink.SendSegment(destination, TakePeerDatagram(remainder, buffer));
  }
  positions_.clear();
  packets_.clear();
  used_size_ = 0;
}

}  // namespace localemix
