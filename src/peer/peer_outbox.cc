#include "peer/peer_outbox.h"

#include "base/result.h"

namespace localemix {

MutableByteView PeerOutbox::ReserveDatagram() {
  if (datagrams_.size() < used_size_ + kMaxDatagramSize)
    datagrams_.resize(used_size_ + kMaxDatagramSize);
  return MutableByteView(datagrams_).subspan(used_size_, kMaxDatagramSize);
}

void PeerOutbox::AddPacket(Packet packet) {
  LOCALEMIX_CHECK(packet.size <= kMaxDatagramSize);
  used_size_ += packet.size;
  packets_.push_back(std::move(packet));
}

void PeerOutbox::SendPackets(DatagramSink& sink) {
  MutableByteView remainder = datagrams_;
  for (const Packet& packet : packets_) {
    const MutableByteView datagram = remainder.first(packet.size);
    remainder = remainder.subspan(packet.size);
    if (packet.cipher != nullptr) {
      const MutableByteView ciphertext = datagram.subspan(packet.header_size);
      packet.cipher->Encrypt(packet.key, packet.nonce, datagram.first(packet.header_size),
                             ciphertext.first(ciphertext.size() - kAuthenticationTagSize),
                             ciphertext);
    }
    sink.Send(packet.destination, datagram);
  }
  packets_.clear();
  used_size_ = 0;
}

}  // namespace localemix
