#include "protocol/packet.h"

#include <cstring>
#include <string_view>

#include "base/serialization.h"

namespace localemix {
namespace {

constexpr size_t kConnectionIdOffset = 1;
constexpr size_t kPacketNumberOffset = kConnectionIdOffset + sizeof(ConnectionId);
constexpr size_t kPacketNumberSize = kPacketHeaderSize - kPacketNumberOffset;
constexpr int kPacketNumberBits = 8 * kPacketNumberSize;

// Includes the type, because kDownlink and kManifest share a key but not a counter.
uint64_t MakeNonce(PacketType type, uint64_t packet_number) {
  return uint64_t{ToInteger(type)} << kPacketNumberBits | packet_number;
}

Endpoint GetOppositeEndpoint(Endpoint endpoint) {
  return endpoint == Endpoint::kClient ? Endpoint::kMixer : Endpoint::kClient;
}

}  // namespace

std::optional<PacketType> PeekPacketType(ByteView datagram) {
  if (datagram.empty() || datagram.size() > kMaxDatagramSize) return std::nullopt;
  const auto type = static_cast<PacketType>(datagram[0] & 0xF);
  if (type > PacketType::kMaxValue || datagram[0] != MakeFirstByte(type)) return std::nullopt;
  return type;
}

std::optional<PacketHeader> PeekPacketHeader(ByteView datagram) {
  const std::optional<PacketType> type = PeekPacketType(datagram);
  if (!type || type == PacketType::kPeer ||
      datagram.size() < kPacketHeaderSize + kAuthenticationTagSize) {
    return std::nullopt;
  }
  PacketHeader header{.type = *type};
  std::memcpy(&header.connection_id, &datagram[kConnectionIdOffset], sizeof(ConnectionId));
  std::memcpy(&header.packet_number, &datagram[kPacketNumberOffset], kPacketNumberSize);
  return header;
}

Key DeriveAttachmentKey(const Key& session_key, Endpoint sender, ConnectionId connection_id,
                        AttachmentId attachment_id) {
  const std::string_view label = sender == Endpoint::kClient ? "uplink" : "downlink";
  std::array<uint8_t, 32> context;
  Writer writer(context);
  writer.WriteRaw(label.data(), label.size());
  writer.WriteRaw(&connection_id, sizeof(connection_id));
  writer.WriteRaw(&attachment_id, sizeof(attachment_id));
  return DeriveKey(session_key, ByteView(context).first(writer.GetSize()));
}

tl::expected<ByteView, PacketError> DecryptPacket(const Cipher& cipher, const Key& key,
                                                  const PacketHeader& header, ByteView datagram,
                                                  DatagramBuffer& output) {
  const ByteView ciphertext = datagram.subspan(kPacketHeaderSize);
  const MutableByteView body(output.data(), ciphertext.size() - kAuthenticationTagSize);
  if (!cipher.Decrypt(key, MakeNonce(header.type, header.packet_number),
                      datagram.first(kPacketHeaderSize), ciphertext, body)) {
    return tl::unexpected(PacketError::kForged);
  }
  return body;
}

SecureChannel::SecureChannel(const Cipher& cipher, Endpoint endpoint, const Key& session_key,
                             ConnectionId connection_id, AttachmentId attachment_id)
    : cipher_(&cipher),
      connection_id_(connection_id),
      send_key_(DeriveAttachmentKey(session_key, endpoint, connection_id, attachment_id)),
      receive_key_(DeriveAttachmentKey(session_key, GetOppositeEndpoint(endpoint), connection_id,
                                       attachment_id)),
      endpoint_(endpoint) {}

ByteView SecureChannel::SealPacket(PacketType type, ByteView body, DatagramBuffer& output) {
  const uint64_t number =
      type == PacketType::kManifest ? next_manifest_number_++ : next_packet_number_++;
  LOCALEMIX_CHECK(body.size() <= kMaxPacketBodySize && number >> kPacketNumberBits == 0);
  const MutableByteView packet(output.data(),
                               kPacketHeaderSize + body.size() + kAuthenticationTagSize);
  packet[0] = MakeFirstByte(type);
  std::memcpy(&packet[kConnectionIdOffset], &connection_id_, sizeof(connection_id_));
  std::memcpy(&packet[kPacketNumberOffset], &number, kPacketNumberSize);
  cipher_->Encrypt(send_key_, MakeNonce(type, number), packet.first(kPacketHeaderSize), body,
                   packet.subspan(kPacketHeaderSize));
  return packet;
}

tl::expected<ByteView, PacketError> SecureChannel::OpenPacket(ByteView datagram,
                                                              DatagramBuffer& output) {
  const std::optional<PacketHeader> header = PeekPacketHeader(datagram);
  if (!header || GetAttachmentSender(header->type) != GetOppositeEndpoint(endpoint_)) {
    return tl::unexpected(PacketError::kMalformed);
  }
  auto body = DecryptPacket(*cipher_, receive_key_, *header, datagram, output);
  if (body && header->type != PacketType::kManifest &&
      !replay_window_.AcceptNumber(header->packet_number)) {
    return tl::unexpected(PacketError::kReplayed);
  }
  return body;
}

}  // namespace localemix
