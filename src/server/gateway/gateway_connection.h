#pragma once

#include <openssl/ssl.h>

#include <memory>

#include "net/file_descriptor.h"
#include "protocol/tunnel_frames.h"

namespace localemix {

// One client's tunnel. Its datagrams pass through a UDP socket of their own, so the mixer sees an
// ordinary client. No call blocks.
class GatewayConnection {
 public:
  // `stream` is an accepted TCP connection, and `datagram_socket` is connected to the mixer.
  GatewayConnection(TimePoint now, SSL_CTX& context, FileDescriptor stream,
                    FileDescriptor datagram_socket);

  // Call when the respective socket is readable. Each does a bounded amount of work, and returns
  // false if the connection has failed.
  [[nodiscard]] bool ForwardToMixer(TimePoint now);
  [[nodiscard]] bool ForwardToClient(TimePoint now);

  // True for a new connection once the mixer has answered, which it does only to a token's holder.
  bool MayBeJoining(TimePoint now) const { return is_authenticated_ && now < join_deadline_; }
  // True while the mixer sends downlinks. A probe or a refused token gets none.
  bool IsAttached(TimePoint now) const { return now < attachment_expiry_; }
  TimePoint GetExpiry() const { return expiry_; }

 private:
  bool WriteUnsentFrame();

  FileDescriptor stream_;
  FileDescriptor datagram_socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_;
  TunnelReader reader_;
  Bytes unsent_frame_;
  bool is_authenticated_ = false;
  TimePoint expiry_;
  TimePoint join_deadline_ = expiry_;
  TimePoint attachment_expiry_ = kDistantPast;
  TimePoint congestion_restart_time_ = kDistantPast;
};

}  // namespace localemix
