#pragma once

#include <map>

#include "controller/admin_command.h"
#include "peer/peer_network.h"

namespace localemix {

// Carries opaque requests and their responses between controllers, on PeerChannel::kAdmin.
class RequestForwarder {
 public:
  using Responder = std::function<void(ByteView response)>;
  using RequestHandler = std::function<void(ByteView request, Responder respond)>;
  // The response is absent after a timeout.
  using ResponseCallback = std::function<void(std::optional<ByteView> response)>;

  // The command's own timeout, a round trip, and the transfer of `request_size` bytes at 1 MB/s.
  static constexpr Duration GetTimeout(size_t request_size) {
    return GetCommandTimeout(request_size) + 1s + static_cast<int64_t>(request_size) * 1us;
  }

  // `seed` differs at every start, so that no response to an earlier process is accepted.
  RequestForwarder(PeerNetwork& network, uint64_t seed);
  RequestForwarder(const RequestForwarder&) = delete;

  void SetRequestHandler(RequestHandler handler) { request_handler_ = std::move(handler); }
  // Returns false, and sends nothing, if `destination` is unreachable.
  bool ForwardRequest(NodeId destination, ByteView request, ResponseCallback callback);
  void Poll(TimePoint now);

 private:
  struct PendingRequest {
    TimePoint deadline;
    ResponseCallback callback;
  };

  void HandleMessage(NodeId sender, ByteView message);

  PeerNetwork& network_;
  RequestHandler request_handler_;
  uint64_t next_request_id_;
  std::map<uint64_t, PendingRequest> pending_requests_;
  TimePoint now_{};
};

}  // namespace localemix
