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
  CipherSuite suite{};
  LOCALEMIX_FIELDS(sender, destination, relay, epoch, key_id, sender_session, destination_session,
                   packet_number, suite)
};
// With the first byte. Session IDs are below 2^63, and packet numbers below 2^49.
inline constexpr size_t kMaxPeerHeaderSize = 57;

// With the first byte.
size_t GetHeaderSize(const PeerHeader& header);

// What the key of a packet depends on, besides the secret of its `key_id`.
struct PeerKeyContext {
  explicit PeerKeyContext(const PeerHeader& header = {})
      : key_id(header.key_id),
        sender(header.sender),
        destination(header.destination),
        sender_session(header.sender_session),
        generation(header.packet_number / kPacketsPerKey),
        suite(header.suite) {}

  // Keeps a link that lasts for years within the usage limit of an AES-GCM key.
  static constexpr uint64_t kPacketsPerKey = uint64_t{1} << 23;

  uint8_t first_byte = kPeerFirstByte;
  uint32_t key_id;
  NodeId sender;
  NodeId destination;
  SessionId sender_session;
  uint64_t generation;
  CipherSuite suite;
  LOCALEMIX_FIELDS(first_byte, key_id, sender, destination, sender_session, generation, suite)
  bool operator==(const PeerKeyContext&) const = default;
};

PacketKey DerivePacketKey(const KeyEntry& entry, const PeerHeader& header);

struct CachedPeerKey {
  PeerKeyContext context;
  PacketKey key;
};

// Does not authenticate. Returns nullopt unless `datagram` is a well-formed kPeer packet.
std::optional<PeerHeader> PeekPeerHeader(ByteView datagram);

}  // namespace localemix
