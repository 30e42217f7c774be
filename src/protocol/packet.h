#pragma once

// The framing of every datagram between a client and a mixer.

#include <cstring>
#include <optional>

#include "base/ids.h"
#include "base/node.h"
#include "base/result.h"
#include "protocol/cipher.h"
#include "protocol/replay_window.h"

namespace localemix {

inline constexpr uint8_t kProtocolVersion = 4;

// The first byte of every datagram is `kProtocolVersion << 4 | type`.
enum class PacketType : uint8_t {
  kHello,       // Client to mixer: a probe or a request to attach.
  kHelloReply,  // Never larger than the kHello that it answers.
  kUplink,
  kDownlink,
  kManifest,      // Mixer to an audited client: a part of a manifest too large for its mix.
  kPeer,          // Server to server, with the header of peer/peer_packet.h.
  kChannelFrame,  // Mixer to client: frames of channels.
  kMaxValue = kChannelFrame,
};

// In the clear and authenticated: the first byte, then little-endian integers of 8, 5 and 1 bytes.
struct PacketHeader {
  PacketType type{};
  ConnectionId connection_id{};
  uint64_t packet_number = 0;
  uint8_t core_index = 0;  // The mixer's core that serves the attachment. 0 outside of one.
};
inline constexpr size_t kConnectionIdOffset = 1;
inline constexpr size_t kCoreIndexOffset = 14;
inline constexpr size_t kPacketHeaderSize = kCoreIndexOffset + 1;
inline constexpr size_t kMaxPacketBodySize =
    kMaxDatagramSize - kPacketHeaderSize - kAuthenticationTagSize;

// A client sets this bit only in the connection ID of its probes. Those create no state, so its
// transport may send one by several routes.
inline constexpr uint64_t kProbeConnectionBit = uint64_t{1} << 63;
constexpr bool IsProbeConnection(ConnectionId id) {
  return (ToInteger(id) & kProbeConnectionBit) != 0;
}

enum class PacketError : uint8_t { kMalformed, kForged, kReplayed, kWrongVersion };

// Dropped datagrams, by cause.
struct PacketErrorCounts {
  uint64_t malformed = 0;
  uint64_t forged = 0;
  uint64_t replayed = 0;
  uint64_t wrong_version = 0;

  void CountError(PacketError error) {
    malformed += error == PacketError::kMalformed ? 1 : 0;
    forged += error == PacketError::kForged ? 1 : 0;
    replayed += error == PacketError::kReplayed ? 1 : 0;
    wrong_version += error == PacketError::kWrongVersion ? 1 : 0;
  }
};

// Neither authenticates. PeekPacketHeader returns nullopt for kPeer.
std::optional<PacketType> PeekPacketType(ByteView datagram);
std::optional<PacketHeader> PeekPacketHeader(ByteView datagram);

constexpr uint8_t MakeFirstByte(PacketType type, uint8_t version = kProtocolVersion) {
  return version << 4 | ToInteger(type);
}

// The connection ID of `datagram`, if that has the type kUplink. Does not authenticate.
inline std::optional<ConnectionId> PeekUplinkConnection(ByteView datagram) {
  if (datagram.size() < kPacketHeaderSize + kAuthenticationTagSize ||
      datagram.size() > kMaxDatagramSize || datagram[0] != MakeFirstByte(PacketType::kUplink))
    return std::nullopt;
  ConnectionId connection_id{};
  std::memcpy(&connection_id, &datagram[kConnectionIdOffset], sizeof(connection_id));
  return connection_id;
}

enum class Endpoint : uint8_t { kClient, kMixer };

// Such packets are numbered apart from the downlink's, whose gaps and timing they must not affect.
// They have no replay window: their contents name the mix or the frame.
constexpr bool IsUnsequenced(PacketType type) {
  return type == PacketType::kManifest || type == PacketType::kChannelFrame;
}

// Nullopt for a type that does not belong to an attachment.
constexpr std::optional<Endpoint> GetAttachmentSender(PacketType type) {
  if (type == PacketType::kUplink) return Endpoint::kClient;
  if (type == PacketType::kDownlink || IsUnsequenced(type)) return Endpoint::kMixer;
  return std::nullopt;
}

// The key of the packets that `sender` sends on an attachment.
PacketKey DeriveAttachmentKey(const Key& session_key, Endpoint sender, ConnectionId connection_id,
                              AttachmentId attachment_id, CipherSuite suite);

// Authenticates and decrypts with no replay check. `header` is PeekPacketHeader(datagram). Returns
// the body, at the start of `output`, which may be the encrypted body itself.
tl::expected<ByteView, PacketError> DecryptPacket(const Cipher& cipher, const PacketKey& key,
                                                  const PacketHeader& header, ByteView datagram,
                                                  MutableByteView output);

// Encrypts packets whose numbers a SecureChannel has reserved, independently of that channel.
class PacketSealer {
 public:
  // `body` has at most kMaxPacketBodySize bytes. Returns a prefix of `output`.
  ByteView SealPacket(ByteView body, DatagramBuffer& output);

 private:
  friend class SecureChannel;

  const Cipher* cipher_ = nullptr;
  PacketKey key_;
  PacketHeader next_header_;
  uint64_t end_number_ = 0;
};

// One end of an attachment: a key for each direction, the packet counter and the replay window.
class SecureChannel {
 public:
  SecureChannel(const Cipher& cipher, Endpoint endpoint, const Key& session_key,
                ConnectionId connection_id, AttachmentId attachment_id, CipherSuite suite);

  CipherSuite GetSuite() const { return send_key_.suite; }
  // For the mixer's end. The client's end echoes the index of its newest kDownlink, or 0.
  void SetCoreIndex(uint8_t core_index) { core_index_ = core_index; }

  PacketSealer ReservePackets(PacketType type, size_t count);
  ByteView SealPacket(PacketType type, ByteView body, DatagramBuffer& output) {
    return ReservePackets(type, 1).SealPacket(body, output);
  }

  // Returns the body, inside `output`.
  tl::expected<ByteView, PacketError> OpenPacket(ByteView datagram, DatagramBuffer& output);
  // The two halves of OpenPacket. The second takes only a datagram that has passed the first.
  tl::expected<void, PacketError> DecryptInPlace(MutableByteView datagram) const;
  tl::expected<ByteView, PacketError> AcceptPacket(ByteView datagram);

 private:
  const Cipher* cipher_;
  ConnectionId connection_id_;
  PacketKey send_key_;
  PacketKey receive_key_;
  Endpoint endpoint_;
  uint8_t core_index_ = 0;
  uint64_t next_packet_number_ = 0;
  uint64_t next_unsequenced_number_ = 0;
  ReplayWindow replay_window_;
};

}  // namespace localemix
