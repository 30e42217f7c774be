#include "server/gateway/gateway_connection.h"

#include <openssl/err.h>
#include <sys/socket.h>

#include "net/congestion_control.h"
#include "protocol/version_mismatch.h"

namespace localemix {
namespace {

// Other servers' packets must not enter through a port that is open to clients.
bool IsClientPacket(ByteView datagram) {
  const std::optional<PacketType> type = PeekPacketType(datagram);
  return type == PacketType::kHello || type == PacketType::kUplink ||
         PeekOtherVersionType(datagram) == PacketType::kHello;
}

}  // namespace

GatewayConnection::GatewayConnection(TimePoint now, SSL_CTX& context, FileDescriptor stream,
                                     FileDescriptor datagram_socket)
    : stream_(std::move(stream)),
      datagram_socket_(std::move(datagram_socket)),
      tls_(SSL_new(&context), SSL_free),
      expiry_(now + kTunnelConfig.idle_timeout) {
  LOCALEMIX_CHECK(tls_ != nullptr && SSL_set_fd(tls_.get(), stream_.GetValue()) == 1);
  SSL_set_accept_state(tls_.get());
}

bool GatewayConnection::ForwardToMixer(TimePoint now) {
  // It holds a whole record, so whatever remains unread keeps the socket readable.
  std::array<uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> buffer;
  ERR_clear_error();
  const int size = SSL_read(tls_.get(), buffer.data(), buffer.size());
  if (size <= 0) return SSL_get_error(tls_.get(), size) == SSL_ERROR_WANT_READ;
  return reader_.ReadBytes(now, ByteView(buffer).first(size), [&](ByteView datagram) {
    if (IsClientPacket(datagram))
      send(datagram_socket_.GetValue(), datagram.data(), datagram.size(), 0);
  });
}

bool GatewayConnection::ForwardToClient(TimePoint now) {
  DatagramBuffer buffer;
  const ssize_t size = recv(datagram_socket_.GetValue(), buffer.data(), buffer.size(), 0);
  if (size <= 0) return true;
  const ByteView datagram = ByteView(buffer).first(size);
  // Anyone can get a VersionRefusal, which has no header.
  if (const std::optional<PacketHeader> header = PeekPacketHeader(datagram)) {
    is_authenticated_ = true;
    expiry_ = now + kTunnelConfig.idle_timeout;
    if (header->type == PacketType::kDownlink) attachment_expiry_ = expiry_;
  }
  if (now >= congestion_restart_time_) {
    congestion_restart_time_ = now + kTunnelConfig.congestion_restart_interval;
    RestartCongestionControl(stream_.GetValue());
  }
  if (!WriteUnsentFrame()) return false;
  if (!unsent_frame_.empty()) return true;  // The socket is full, so `datagram` is dropped.
  unsent_frame_ = MakeTunnelFrame(now, datagram);
  return WriteUnsentFrame();
}

bool GatewayConnection::WriteUnsentFrame() {
  if (unsent_frame_.empty()) return true;
  ERR_clear_error();
  const int size =
      SSL_write(tls_.get(), unsent_frame_.data(), static_cast<int>(unsent_frame_.size()));
  if (size > 0) unsent_frame_.clear();
  return size > 0 || SSL_get_error(tls_.get(), size) == SSL_ERROR_WANT_WRITE;
}

}  // namespace localemix
