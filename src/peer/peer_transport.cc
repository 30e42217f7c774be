#include "peer/peer_transport.h"

#include "base/serialization.h"
#include "peer/relay_selection.h"

namespace localemix {

void PeerTransport::SetKeys(const KeyRing& keys) {
  config_.keys = keys;
  keys_.clear();
}

bool PeerTransport::DelaysForwarding(TimePoint now) const {
  if (is_backlogged_) return true;
  // In a small site, a stalling relay is still better than the route through another site.
  return stall_monitor_.HasFrequentStalls(now) && directory_.IsMixer(config_.node_id) &&
         std::ssize(directory_.GetMixers(directory_.FindLocalMember()->site)) >=
             kSiteMixersPerAvoidedPeer;
}

void PeerTransport::SendPacket(TimePoint now, PeerHeader header, const Address& source_address,
                               ByteView body) {
  const KeyEntry* entry = config_.keys.FindSigningKey(config_.ToUnixTime(now));
  const bool is_relayed = header.relay != kNoNode;
  const Member* next_hop = directory_.FindMember(is_relayed ? header.relay : header.destination);
  if (entry == nullptr || (is_relayed && next_hop == nullptr)) return;
  header.sender = config_.node_id;
  header.epoch = epoch_;
  header.key_id = entry->id;

  Writer writer(outbox_.ReserveDatagram());
  writer.Write(kPeerFirstByte);
  writer.Write(header);
  const size_t header_size = writer.GetSize();
  writer.WriteRaw(body.data(), body.size());
  QueuePacket(next_hop,
              {.destination = next_hop != nullptr ? next_hop->peer_address : source_address,
               .cipher = config_.cipher,
               .key = CacheKey(*entry, header),
               .nonce = header.packet_number,
               .header_size = header_size,
               .size = writer.GetSize() + kAuthenticationTagSize});
}

void PeerTransport::RelayPacket(const PeerHeader& header, ByteView datagram) {
  const Member* local = directory_.FindLocalMember();
  const Member* destination = directory_.FindMember(header.destination);
  // A stale member that has this server's address would make the datagram loop.
  if (local == nullptr || destination == nullptr ||
      destination->peer_address == local->peer_address) {
    return;
  }
  ++counters_.relayed_packets;
  Writer(outbox_.ReserveDatagram()).WriteRaw(datagram.data(), datagram.size());
  QueuePacket(destination, {.destination = destination->peer_address, .size = datagram.size()});
}

const PacketKey& PeerTransport::CacheKey(const KeyEntry& entry, const PeerHeader& header) {
  CachedPeerKey& cached = keys_[{header.destination, header.suite}];
  if (const PeerKeyContext context(header); cached.context != context)
    cached = {context, DerivePacketKey(entry, header)};
  return cached.key;
}

void PeerTransport::QueuePacket(const Member* next_hop, PeerOutbox::Packet packet) {
  ++counters_.sent_packets;
  counters_.sent_bytes += packet.size;
  if (next_hop == nullptr || !directory_.IsLocalSite(next_hop->site))
    counters_.inter_site_bytes += packet.size;
  if (next_hop != nullptr) packet.next_hop = next_hop->id;
  outbox_.AddPacket(packet);
}

}  // namespace localemix
