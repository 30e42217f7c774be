#include "protocol/packet.h"

#include <cstring>
#include <string_view>

#include "base/serialization.h"

namespace localemix {
namespace {

constexpr size_t kPacketNumberOffset = kConnectionIdOffset + sizeof(ConnectionId);
constexpr size_t kPacketNumberSize = kCoreIndexOffset - kPacketNumberOffset;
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
  if (GetAttachmentSender(*type)) header.core_index = datagram[kCoreIndexOffset];
  return header;
}

PacketKey DeriveAttachmentKey(const Key& session_key, Endpoint sender, ConnectionId connection_id,
                              AttachmentId attachment_id, CipherSuite suite) {
  const std::string_view label = sender == Endpoint::kClient ? "uplink" : "downlink";
  std::array<uint8_t, 32> context;
  Writer writer(context);
  writer.WriteRaw(label.data(), label.size());
  writer.WriteRaw(&connection_id, sizeof(connection_id));
  writer.WriteRaw(&attachment_id, sizeof(attachment_id));
  writer.Write(suite);
  return {DeriveKey(session_key, ByteView(context).first(writer.GetSize())), suite};
}

tl::expected<ByteView, PacketError> DecryptPacket(const Cipher& cipher, const PacketKey& key,
                                                  const PacketHeader& header, ByteView datagram,
                                                  MutableByteView output) {
  const ByteView ciphertext = datagram.subspan(kPacketHeaderSize);
  const MutableByteView body = output.first(ciphertext.size() - kAuthenticationTagSize);
  if (!cipher.Decrypt(key, MakeNonce(header.type, header.packet_number),
                      datagram.first(kPacketHeaderSize), ciphertext, body)) {
    return tl::unexpected(PacketError::kForged);
  }
  return body;
}

ByteView PacketSealer::SealPacket(ByteView body, DatagramBuffer& output) {
  const uint64_t number = next_header_.packet_number++;
  LOCALEMIX_CHECK(body.size() <= kMaxPacketBodySize && number < end_number_);
  const MutableByteView packet(output.data(),
                               kPacketHeaderSize + body.size() + kAuthenticationTagSize);
  packet[0] = MakeFirstByte(next_header_.type);
  std::memcpy(&packet[kConnectionIdOffset], &next_header_.connection_id, sizeof(ConnectionId));
  std::memcpy(&packet[kPacketNumberOffset], &number, kPacketNumberSize);
  packet[kCoreIndexOffset] = next_header_.core_index;
  cipher_->Encrypt(key_, MakeNonce(next_header_.type, number), packet.first(kPacketHeaderSize),
                   body, packet.subspan(kPacketHeaderSize));
  return packet;
}

SecureChannel::SecureChannel(const Cipher& cipher, Endpoint endpoint, const Key& session_key,
                             ConnectionId connection_id, AttachmentId attachment_id,
                             CipherSuite suite)
    : cipher_(&cipher),
      connection_id_(connection_id),
      send_key_(DeriveAttachmentKey(session_key, endpoint, connection_id, attachment_id, suite)),
      receive_key_(DeriveAttachmentKey(session_key, GetOppositeEndpoint(endpoint), connection_id,
                                       attachment_id, suite)),
      endpoint_(endpoint) {}

PacketSealer SecureChannel::ReservePackets(PacketType type, size_t count) {
  uint64_t& next_number = IsUnsequenced(type) ? next_unsequenced_number_ : next_packet_number_;
  PacketSealer sealer;
  sealer.cipher_ = cipher_;
  sealer.key_ = send_key_;
  sealer.next_header_ = {type, connection_id_, next_number, core_index_};
  sealer.end_number_ = next_number += count;
  LOCALEMIX_CHECK(next_number >> kPacketNumberBits == 0);
  return sealer;
}

tl::expected<ByteView, PacketError> SecureChannel::OpenPacket(ByteView datagram,
                                                              DatagramBuffer& output) {
  const MutableByteView copy = CopyDatagram(datagram, output);
  return DecryptInPlace(copy).and_then([&] { return AcceptPacket(copy); });
}

tl::expected<void, PacketError> SecureChannel::DecryptInPlace(MutableByteView datagram) const {
  const std::optional<PacketHeader> header = PeekPacketHeader(datagram);
  if (!header || GetAttachmentSender(header->type) != GetOppositeEndpoint(endpoint_)) {
    return tl::unexpected(PacketError::kMalformed);
  }
  const auto body =
      DecryptPacket(*cipher_, receive_key_, *header, datagram, datagram.subspan(kPacketHeaderSize));
  if (!body) return tl::unexpected(body.error());
  return {};
}

tl::expected<ByteView, PacketError> SecureChannel::AcceptPacket(ByteView datagram) {
  const PacketHeader header = PeekPacketHeader(datagram).value();
  if (!IsUnsequenced(header.type) && !replay_window_.AcceptNumber(header.packet_number)) {
    return tl::unexpected(PacketError::kReplayed);
  }
  if (header.type == PacketType::kDownlink && replay_window_.IsHighestNumber(header.packet_number))
    core_index_ = header.core_index;
  return datagram.first(datagram.size() - kAuthenticationTagSize).subspan(kPacketHeaderSize);
}

}  // namespace localemix
