#include "sdk/tls_tunnel.h"

#include <sodium.h>

namespace localemix {
namespace {

// TCP doubles the interval between its attempts, and keeps a source address that may be obsolete.
constexpr Duration kConnectTimeout = 1500ms;

int GenerateRandomBytes(void* /*context*/, uint8_t* output, size_t size) {
  randombytes_buf(output, size);
  return 0;
}

int ToTlsResult(std::optional<size_t> size, int blocked_result) {
  if (!size) return MBEDTLS_ERR_SSL_CONN_EOF;
  return *size == 0 ? blocked_result : static_cast<int>(*size);
}

int SendBytes(void* socket, const uint8_t* data, size_t size) {
  return ToTlsResult(static_cast<StreamSocket*>(socket)->SendBytes({data, size}),
                     MBEDTLS_ERR_SSL_WANT_WRITE);
}

int ReceiveBytes(void* socket, uint8_t* data, size_t size) {
  return ToTlsResult(static_cast<StreamSocket*>(socket)->ReceiveBytes({data, size}),
                     MBEDTLS_ERR_SSL_WANT_READ);
}

}  // namespace

TlsTunnel::TlsTunnel(TimePoint now, const Address& mixer)
    : socket_(mixer, kTunnelConfig.send_buffer_size),
      open_time_(now),
      expiry_(now + kConnectTimeout) {
  mbedtls_ssl_config_init(&config_);
  mbedtls_ssl_init(&context_);
  CheckResult(
      now, mbedtls_ssl_config_defaults(&config_, MBEDTLS_SSL_IS_CLIENT,
                                       MBEDTLS_SSL_TRANSPORT_STREAM, MBEDTLS_SSL_PRESET_DEFAULT));
  mbedtls_ssl_conf_authmode(&config_, MBEDTLS_SSL_VERIFY_NONE);
  mbedtls_ssl_conf_rng(&config_, GenerateRandomBytes, nullptr);
  CheckResult(now, mbedtls_ssl_setup(&context_, &config_));
  mbedtls_ssl_set_bio(&context_, &socket_, SendBytes, ReceiveBytes, nullptr);
}

TlsTunnel::~TlsTunnel() {
  mbedtls_ssl_free(&context_);
  mbedtls_ssl_config_free(&config_);
}

bool TlsTunnel::CheckResult(TimePoint now, int result) {
  if (result < 0 && result != MBEDTLS_ERR_SSL_WANT_READ && result != MBEDTLS_ERR_SSL_WANT_WRITE) {
    state_ = State::kFailed;
    expiry_ = now + kTunnelConfig.idle_timeout / 10;
  }
  return result >= 0;
}

void TlsTunnel::AdvanceHandshake(TimePoint now) {
  if (state_ != State::kConnecting) return;
  const int result = mbedtls_ssl_handshake(&context_);
  // The first message can be written only once TCP has connected.
  if (result != MBEDTLS_ERR_SSL_WANT_WRITE) expiry_ = open_time_ + kTunnelConfig.idle_timeout;
  if (CheckResult(now, result)) state_ = State::kOpen;
  WriteUnsentFrame(now);
}

void TlsTunnel::SendDatagram(TimePoint now, ByteView datagram) {
  unanswered_time_ = std::min(unanswered_time_, now);
  WriteUnsentFrame(now);
  if (state_ != State::kConnecting && !unsent_frame_.empty()) return;
  unsent_frame_ = MakeTunnelFrame(now, datagram);
  WriteUnsentFrame(now);
}

void TlsTunnel::WriteUnsentFrame(TimePoint now) {
  if (state_ != State::kOpen || unsent_frame_.empty()) return;
  if (now >= congestion_restart_time_) {
    congestion_restart_time_ = now + kTunnelConfig.congestion_restart_interval;
    socket_.RestartCongestionControl();
  }
  const int size = mbedtls_ssl_write(&context_, unsent_frame_.data(), unsent_frame_.size());
  if (CheckResult(now, size))
    unsent_frame_.erase(unsent_frame_.begin(), unsent_frame_.begin() + size);
}

bool TlsTunnel::ReceiveRecord(TimePoint now,
                              const std::function<void(ByteView datagram)>& deliver) {
  if (state_ != State::kOpen) return false;
  std::array<uint8_t, 2 * kMaxDatagramSize> buffer;
  const int size = mbedtls_ssl_read(&context_, buffer.data(), buffer.size());
  if (!CheckResult(now, size == 0 ? MBEDTLS_ERR_SSL_CONN_EOF : size)) return false;
  has_received_data_ = true;
  unanswered_time_ = kDistantFuture;
  expiry_ = now + kTunnelConfig.idle_timeout;
  return reader_.ReadBytes(now, ByteView(buffer).first(size), deliver) ||
         CheckResult(now, MBEDTLS_ERR_SSL_INVALID_RECORD);
}

}  // namespace localemix
