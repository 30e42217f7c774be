#include "peer/peer_packet.h"

#include "base/serialization.h"

namespace localemix {
namespace {

struct KeyContext {
  uint8_t first_byte = kPeerFirstByte;
  NodeId sender{};
  NodeId destination{};
  SessionId sender_session{};
  LOCALEMIX_FIELDS(first_byte, sender, destination, sender_session)
};

}  // namespace

Key DerivePacketKey(const KeyEntry& entry, const PeerHeader& header) {
  const KeyContext context{.sender = header.sender,
                           .destination = header.destination,
                           .sender_session = header.sender_session};
  return DeriveKey(entry.secret, Serialize(context));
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
