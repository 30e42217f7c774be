#include "sdk/client_transport.h"

#include <utility>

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

  if (!tunnels_.contains(destination)) {
    if (tunnels_.size() == kMaxTunnelCount) return;
    tunnels_.emplace(destination, std::make_unique<TlsTunnel>(now, destination));
  }
  tunnels_.at(destination)->SendDatagram(now, datagram);
}

void ClientTransport::ReceiveDatagrams(const Receiver& receive) {
  for (int count = 0; count < kMaxDatagramsPerPoll; ++count) {
    const std::optional<ClientSocket::Datagram> datagram = socket_.ReceiveDatagram();
    if (!datagram) break;
    if (GetTransport() == Transport::kTls) {
      is_answer_ = IsProbe(datagram->data);  // A tunnel brings the same one.
    } else {
      receive(datagram->source, datagram->data);
    }
    if (std::exchange(is_answer_, false)) selector_.RecordUdpAnswer(ReadClientClock());
  }
  ReceiveFromTunnels(receive);
}

void ClientTransport::ReceiveFromTunnels(const Receiver& receive) {
  const TimePoint start = ReadClientClock();
  const bool uses_udp = selector_.GetTransport(start) == Transport::kUdp;
  // After a return to UDP, a mixer uses its tunnel until it has verified the client's new address.
  std::erase_if(tunnels_, [&](const auto& entry) {
    return start >= entry.second->GetExpiry() || (uses_udp && !entry.second->HasReceivedData());
  });
  for (const auto& entry : tunnels_) {
    const TimePoint now = ReadClientClock();
    // The handshakes take turns with the audio.
    if (now < start + kSlotDuration) entry.second->AdvanceHandshake(now);
    const auto deliver = [&](ByteView datagram) {
      receive(entry.first, datagram);
      if (std::exchange(is_answer_, false)) selector_.RecordTlsAnswer(now);
    };
    for (int count = 0; count < kMaxDatagramsPerPoll; ++count) {
      if (!entry.second->ReceiveRecord(now, deliver)) break;
    }
  }
}

void ClientTransport::WaitForDatagram(Duration timeout) const {
  BoundedVector<SocketHandle, kMaxWaitedSockets> handles = {socket_.GetHandle()};
  static_assert(kMaxTunnelCount < kMaxWaitedSockets);
  for (const auto& [address, tunnel] : tunnels_) {
    if (const std::optional<SocketHandle> handle = tunnel->GetHandle()) handles.push_back(*handle);
  }
  WaitUntilReadable(handles, timeout);
}

}  // namespace localemix
