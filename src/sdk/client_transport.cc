#include "sdk/client_transport.h"

#include <utility>

#include "client/client_timing.h"
#include "protocol/media.h"
#include "protocol/packet.h"
#include "sdk/tls_tunnel.h"

namespace localemix {
namespace {

// Keeps timers running under a flood. It exceeds what a socket buffer holds by default, so that no
// datagram from before a stall is left for the next poll.
constexpr int kMaxDatagramsPerPoll = 4096;
constexpr size_t kMaxTunnelCount = 96;

bool IsProbe(ByteView datagram) {
  const std::optional<PacketHeader> header = PeekPacketHeader(datagram);
  return header && IsProbeConnection(header->connection_id);
}

}  // namespace

ClientTransport::ClientTransport() = default;
ClientTransport::~ClientTransport() = default;

void ClientTransport::SendBefore(const Address& destination, ByteView datagram,
                                 TimePoint deadline) {
  const TimePoint now = ReadClientClock();
  if (now >= deadline) return;
  selector_.RecordSend(now);
  const Transport transport = selector_.GetTransport(now);
  if (transport != Transport::kTls || IsProbe(datagram))
    socket_.SendBefore(destination, datagram, deadline);
  if (transport == Transport::kUdp) return;

  if (!routes_.contains(destination)) {
    if (routes_.size() == kMaxTunnelCount) return;
    routes_[destination].tunnel = std::make_unique<TlsTunnel>(now, destination);
  }
  Route& route = routes_.at(destination);
  if (transport == Transport::kBoth && !route.replacement && route.tunnel->HasReceivedData() &&
      route.tunnel->GetUnansweredTime() <= now - kClientTiming.retry_interval)
    route.replacement = std::make_unique<TlsTunnel>(now, destination);
  route.tunnel->SendDatagram(now, datagram);
}

void ClientTransport::ReceiveDatagrams(const Receiver& receive) {
  for (int count = 0; count < kMaxDatagramsPerPoll; ++count) {
    const std::optional<ClientSocket::Datagram> datagram = socket_.ReceiveDatagram();
    if (!datagram) break;
    // On TLS, only probes leave by UDP, so no other answer shows that it works in both directions.
    const bool may_select_udp = GetTransport() != Transport::kTls || IsProbe(datagram->data);
    receive(datagram->source, datagram->data);
    if (std::exchange(is_answer_, false) && may_select_udp)
      selector_.RecordUdpAnswer(ReadClientClock());
  }
  ReceiveFromTunnels(receive);
}

void ClientTransport::ReceiveFromTunnels(const Receiver& receive) {
  const TimePoint start = ReadClientClock();
  const bool uses_udp = selector_.GetTransport(start) == Transport::kUdp;
  for (auto& [address, route] : routes_) {
    if (!route.replacement) continue;
    if (uses_udp || start >= route.replacement->GetExpiry() ||
        route.tunnel->GetUnansweredTime() > start - kClientTiming.retry_interval) {
      route.replacement.reset();
    } else if (route.replacement->IsOpen() || start >= route.tunnel->GetExpiry()) {
      route.tunnel = std::move(route.replacement);
    }
  }
  // After a return to UDP, a mixer uses its tunnel until it has verified the client's new address.
  std::erase_if(routes_, [&](const auto& entry) {
    const TlsTunnel& tunnel = *entry.second.tunnel;
    return start >= tunnel.GetExpiry() || (uses_udp && !tunnel.HasReceivedData());
  });
  for (const auto& entry : routes_) {
    const Route& route = entry.second;
    const TimePoint now = ReadClientClock();
    // The handshakes take turns with the audio.
    if (now < start + kSlotDuration)
      (route.replacement ? route.replacement : route.tunnel)->AdvanceHandshake(now);
    const auto deliver = [&](ByteView datagram) {
      receive(entry.first, datagram);
      if (std::exchange(is_answer_, false)) selector_.RecordTlsAnswer(now);
    };
    for (int count = 0; count < kMaxDatagramsPerPoll; ++count) {
      if (!route.tunnel->ReceiveRecord(now, deliver)) break;
    }
  }
}

void ClientTransport::WaitForDatagram(Duration timeout) const {
  BoundedVector<SocketHandle, kMaxWaitedSockets> handles = {socket_.GetHandle()};
  static_assert(kMaxTunnelCount < kMaxWaitedSockets);
  // A replacement's handshake advances at the next timeout.
  for (const auto& [address, route] : routes_) {
    if (const auto handle = route.tunnel->GetHandle()) handles.push_back(*handle);
  }
  WaitUntilReadable(handles, timeout);
}

}  // namespace localemix
