#include "controller/request_forwarder.h"

#include "base/random.h"
#include "base/serialization.h"

namespace localemix {
namespace {

struct Envelope {
  uint64_t request_id = 0;
  bool is_response = false;
  ByteView payload;
  LOCALEMIX_FIELDS(request_id, is_response, payload)
};

}  // namespace

RequestForwarder::RequestForwarder(PeerNetwork& network, uint64_t seed)
    : network_(network), next_request_id_(HashInteger(seed) / 2) {
  network_.SetHandler(PeerChannel::kAdmin, [this](TimePoint, NodeId sender, ByteView message) {
    HandleMessage(sender, message);
  });
}

bool RequestForwarder::ForwardRequest(NodeId destination, ByteView request,
                                      ResponseCallback callback) {
  if (!network_.IsReachable(destination)) return false;
  const uint64_t request_id = next_request_id_++;
  pending_requests_[request_id] = {now_ + GetTimeout(request.size()), std::move(callback)};
  network_.SendReliableMessage(destination, PeerChannel::kAdmin,
                               Serialize(Envelope{request_id, false, request}));
  return true;
}

void RequestForwarder::Poll(TimePoint now) {
  now_ = now;
  for (auto entry = pending_requests_.begin(); entry != pending_requests_.end();) {
    const auto request = entry++;
    if (request->second.deadline <= now)
      pending_requests_.extract(request).mapped().callback(std::nullopt);
  }
}

void RequestForwarder::HandleMessage(NodeId sender, ByteView message) {
  Envelope envelope;
  if (!Deserialize(message, envelope)) return;
  if (envelope.is_response) {
    if (const auto entry = pending_requests_.extract(envelope.request_id)) {
      entry.mapped().callback(envelope.payload);
    }
  } else if (request_handler_) {
    request_handler_(envelope.payload, [this, sender, id = envelope.request_id](ByteView response) {
      network_.SendReliableMessage(sender, PeerChannel::kAdmin,
                                   Serialize(Envelope{id, true, response}));
    });
  }
}

}  // namespace localemix
