#include "peer/peer_packet.h"

#include "base/serialization.h"

namespace localemix {

PacketKey DerivePacketKey(const KeyEntry& entry, const PeerHeader& header) {
  return {DeriveKey(entry.secret, Serialize(PeerKeyContext(header))), header.suite};
}

size_t GetHeaderSize(const PeerHeader& header) { return 1 + GetSerializedSize(header); }

std::optional<PeerHeader> PeekPeerHeader(ByteView datagram) {
  if (datagram.empty() || datagram.size() > kMaxDatagramSize || datagram[0] != kPeerFirstByte) {
    return std::nullopt;
  }
  Reader reader(datagram.subspan(1));
  PeerHeader header;
  if (!reader.Read(header) || reader.GetRemainder().size() < kAuthenticationTagSize ||
      header.sender == kNoNode || header.sender_session == kNoSession) {
    return std::nullopt;
  }
  return header;
}

}  // namespace localemix
