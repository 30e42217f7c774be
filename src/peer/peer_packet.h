#pragma once

// The framing of every datagram between two servers: the first byte of protocol/packet.h, a
// PeerHeader, and the encrypted body.

#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "protocol/key_ring.h"
#include "protocol/packet.h"

namespace localemix {

// Names one end of one link until that end restarts or resets the link. Never reused.
enum class SessionId : uint64_t {};
inline constexpr SessionId kNoSession{0};

inline constexpr uint8_t kPeerFirstByte = kProtocolVersion << 4 | ToInteger(PacketType::kPeer);

// In the clear and authenticated.
struct PeerHeader {
  NodeId sender{};
  NodeId destination{};
  NodeId relay{};  // Passes the datagram to `destination` unchanged. kNoNode on the direct path.
  Epoch epoch{};   // Cited by `sender`.
  uint32_t key_id = 0;
  SessionId sender_session{};
  SessionId destination_session{};  // kNoSession until the sender has learned it.
  uint64_t packet_number = 0;
  LOCALEMIX_FIELDS(sender, destination, relay, epoch, key_id, sender_session, destination_session,
                   packet_number)
};
// With the first byte. Session IDs are below 2^63, and packet numbers below 2^56.
inline constexpr size_t kMaxPeerHeaderSize = 57;

// With the first byte.
size_t GetHeaderSize(const PeerHeader& header);

// The key of one direction of one session.
Key DerivePacketKey(const KeyEntry& entry, const PeerHeader& header);

// Does not authenticate. Returns nullopt unless `datagram` is a well-formed kPeer packet.
std::optional<PeerHeader> PeekPeerHeader(ByteView datagram);

}  // namespace localemix
