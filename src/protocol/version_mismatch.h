#pragma once

// How two ends with different protocol versions tell each other so. Every version keeps the first
// byte, the numbers of kHello, kHelloReply and kPeer, and the position of the connection ID.

#include <array>
#include <optional>

#include "protocol/packet.h"

namespace localemix {

// A kHelloReply's first byte and a connection ID. Nothing authenticates it.
using VersionRefusal = std::array<uint8_t, 1 + sizeof(ConnectionId)>;

// The type of `datagram`, if its first byte is that of an earlier or of a near future version.
std::optional<PacketType> PeekOtherVersionType(ByteView datagram);

// Why a datagram without a valid header is dropped.
inline PacketError ClassifyInvalidDatagram(ByteView datagram) {
  return PeekOtherVersionType(datagram) ? PacketError::kWrongVersion : PacketError::kMalformed;
}

// The answer to `datagram`, if that is a Hello of another version. It is always smaller.
std::optional<VersionRefusal> MakeVersionRefusal(ByteView datagram);

// True if `datagram` is another version's answer to a Hello with `connection_id`.
bool IsOtherVersionReply(ByteView datagram, ConnectionId connection_id);

}  // namespace localemix
