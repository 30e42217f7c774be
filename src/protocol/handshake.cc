#include "protocol/handshake.h"

#include "base/serialization.h"
#include "base/text.h"
#include "protocol/envelope.h"

namespace localemix {
namespace {

// Both packets start with the first byte and the nonce: the connection ID, then the salt.
constexpr size_t kNonceOffset = 1;
constexpr size_t kPrefixSize = kNonceOffset + kEnvelopeNonceSize;

Key DeriveHandshakeKey(const Key& session_key, PacketType type) {
  return DeriveKey(session_key, ToByteView(type == PacketType::kHello ? "hello" : "hello reply"));
}

// `ticket` is written only in a kHello.
template <typename Body>
ByteView SealBody(PacketType type, ByteView ticket, const Key& session_key,
                  ConnectionId connection_id, uint64_t salt, const Body& body,
                  DatagramBuffer& output) {
  Writer writer(output);
  writer.Write(MakeFirstByte(type));
  writer.WriteRaw(&connection_id, sizeof(connection_id));
  writer.WriteRaw(&salt, sizeof(salt));
  if constexpr (std::is_same_v<Body, Hello>) {
    writer.Write(body.kind);
    writer.Write(ticket);
  }
  const EnvelopeLayout layout{kNonceOffset, writer.GetSize()};
  writer.Write(body);
  const size_t size = writer.GetSize() + kAuthenticationTagSize;
  LOCALEMIX_CHECK(size <= output.size());
  const MutableByteView datagram(output.data(), size);
  SealEnvelope(DeriveHandshakeKey(session_key, type), layout, datagram);
  return datagram;
}

template <typename Body>
tl::expected<Body, PacketError> OpenBody(PacketType type, const Key& session_key,
                                         size_t header_size, ByteView datagram,
                                         DatagramBuffer& output) {
  const std::optional<ByteView> plaintext = OpenEnvelope(
      DeriveHandshakeKey(session_key, type), {kNonceOffset, header_size}, datagram, output);
  if (!plaintext) return tl::unexpected(PacketError::kForged);
  Body body;
  if (!Deserialize(*plaintext, body)) return tl::unexpected(PacketError::kMalformed);
  return body;
}

bool HasPrefix(PacketType type, ByteView datagram) {
  return PeekPacketType(datagram) == type &&
         datagram.size() >= kPrefixSize + kAuthenticationTagSize;
}

}  // namespace

std::optional<HelloKind> PeekHelloKind(ByteView datagram) {
  if (!HasPrefix(PacketType::kHello, datagram) ||
      datagram[kPrefixSize] > ToInteger(HelloKind::kMaxValue))
    return std::nullopt;
  return static_cast<HelloKind>(datagram[kPrefixSize]);
}

ByteView SealHello(ByteView ticket, const Key& session_key, ConnectionId connection_id,
                   uint64_t salt, const Hello& hello, DatagramBuffer& output) {
  return SealBody(PacketType::kHello, ticket, session_key, connection_id, salt, hello, output);
}

ByteView SealHelloReply(const Key& session_key, ConnectionId connection_id, uint64_t salt,
                        const HelloReply& reply, DatagramBuffer& output) {
  return SealBody(PacketType::kHelloReply, {}, session_key, connection_id, salt, reply, output);
}

tl::expected<OpenedHello, PacketError> OpenHello(const KeyRing& keys, UnixTime now,
                                                 ByteView datagram, DatagramBuffer& output) {
  const std::optional<HelloKind> kind = PeekHelloKind(datagram);
  if (!kind) return tl::unexpected(PacketError::kMalformed);
  Reader reader(datagram.subspan(kPrefixSize + sizeof(HelloKind)));
  ByteView ticket;
  if (!reader.Read(ticket)) return tl::unexpected(PacketError::kMalformed);
  const std::optional<Identity> identity = OpenTicket(keys, now, ticket);
  if (!identity) return tl::unexpected(PacketError::kForged);

  const size_t header_size = datagram.size() - reader.GetRemainder().size();
  auto hello =
      OpenBody<Hello>(PacketType::kHello, identity->session_key, header_size, datagram, output);
  if (!hello) return tl::unexpected(hello.error());
  hello->kind = *kind;
  return OpenedHello{PeekPacketHeader(datagram)->connection_id, *PeekKeyId(ticket), *identity,
                     *hello};
}

tl::expected<HelloReply, PacketError> OpenHelloReply(const Key& session_key, ByteView datagram) {
  if (!HasPrefix(PacketType::kHelloReply, datagram)) return tl::unexpected(PacketError::kMalformed);
  DatagramBuffer buffer;
  return OpenBody<HelloReply>(PacketType::kHelloReply, session_key, kPrefixSize, datagram, buffer);
}

}  // namespace localemix
