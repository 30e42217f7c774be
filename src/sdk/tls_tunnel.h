#pragma once

#include <mbedtls/ssl.h>

#include "protocol/tunnel_frames.h"
#include "sdk/platform.h"

namespace localemix {

// The client's end of a TLS connection that carries the datagrams to and from one mixer. No call
// blocks. The datagrams authenticate both ends themselves, so the certificate is not verified.
class TlsTunnel {
 public:
  TlsTunnel(TimePoint now, const Address& mixer);
  TlsTunnel(const TlsTunnel&) = delete;
  TlsTunnel& operator=(const TlsTunnel&) = delete;
  ~TlsTunnel();

  // Does nothing once the handshake has ended. One of its steps computes for a few milliseconds.
  void AdvanceHandshake(TimePoint now);
  // Keeps only the newest datagram during the handshake. Later, drops `datagram` while an earlier
  // one waits for the socket.
  void SendDatagram(TimePoint now, ByteView datagram);
  // Passes on the datagrams of one TLS record. Returns false if none was waiting.
  bool ReceiveRecord(TimePoint now, const std::function<void(ByteView datagram)>& deliver);

  // Absent once the tunnel has failed.
  std::optional<SocketHandle> GetHandle() const {
    return state_ == State::kFailed ? std::nullopt : std::optional(socket_.GetHandle());
  }
  bool IsOpen() const { return state_ == State::kOpen; }
  // The first send since the last received record, or kDistantFuture.
  TimePoint GetUnansweredTime() const { return unanswered_time_; }
  bool HasReceivedData() const { return has_received_data_; }
  // When to destroy the tunnel. The next datagram then opens a new one.
  TimePoint GetExpiry() const { return expiry_; }

 private:
  enum class State : uint8_t { kConnecting, kOpen, kFailed };

  // Returns whether `result`, of an Mbed TLS call, is a success. An error fails the tunnel.
  bool CheckResult(TimePoint now, int result);
  void WriteUnsentFrame(TimePoint now);

  StreamSocket socket_;
  mbedtls_ssl_config config_{};
  mbedtls_ssl_context context_{};
  State state_ = State::kConnecting;
  bool has_received_data_ = false;
  TimePoint open_time_;
  TimePoint expiry_;
  TimePoint congestion_restart_time_ = kDistantPast;
  TimePoint unanswered_time_ = kDistantFuture;
  Bytes unsent_frame_;
  TunnelReader reader_;
};

}  // namespace localemix
