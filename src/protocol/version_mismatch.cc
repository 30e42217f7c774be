#include "protocol/version_mismatch.h"

#include <algorithm>
#include <cstring>

namespace localemix {

std::optional<PacketType> PeekOtherVersionType(ByteView datagram) {
  if (datagram.size() < sizeof(VersionRefusal)) return std::nullopt;
  const int version = datagram[0] >> 4;
  const auto type = static_cast<PacketType>(datagram[0] & 0xF);
  // Any other first byte more likely belongs to another protocol.
  if (version == 0 || version == kProtocolVersion || version > kProtocolVersion + 2 ||
      type > PacketType::kMaxValue)
    return std::nullopt;
  return type;
}

std::optional<VersionRefusal> MakeVersionRefusal(ByteView datagram) {
  if (PeekOtherVersionType(datagram) != PacketType::kHello ||
      datagram.size() < kPacketHeaderSize + kAuthenticationTagSize)
    return std::nullopt;
  VersionRefusal refusal;
  std::copy_n(datagram.begin(), refusal.size(), refusal.begin());
  refusal[0] = MakeFirstByte(PacketType::kHelloReply);
  return refusal;
}

bool IsOtherVersionReply(ByteView datagram, ConnectionId connection_id) {
  return PeekOtherVersionType(datagram) == PacketType::kHelloReply &&
         std::memcmp(&datagram[1], &connection_id, sizeof(connection_id)) == 0;
}

}  // namespace localemix
