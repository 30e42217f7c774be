#include "routing/peer_transport.h"

#include "base/serialization.h"

namespace localemix {
namespace {

struct KeyContext {
  uint8_t first_byte = kPeerFirstByte;
  NodeId sender{};
  NodeId destination{};
  SessionId sender_session{};
  LOCALEMIX_FIELDS(first_byte, sender, destination, sender_session)
};

}  // namespace

void PeerTransport::SetKeys(const KeyRing& keys) {
  config_.keys = keys;
  keys_.clear();
}

void PeerTransport::SendPacket(TimePoint now, PeerHeader header, const Address& source_address,
                               ByteView body) {
  const KeyEntry* entry = config_.keys.FindSigningKey(ToUnixTime(now));
  const bool is_relayed = header.relay != kNoNode;
  const Member* next_hop = directory_.FindMember(is_relayed ? header.relay : header.destination);
  if (entry == nullptr || (is_relayed && next_hop == nullptr)) return;
  header.sender = config_.node_id;
  header.epoch = epoch_;
  header.key_id = entry->id;
  const Key key = GetPacketKey(*entry, header);
  CachePacketKey(header, key);

  DatagramBuffer buffer;
  Writer writer(buffer);
  writer.Write(kPeerFirstByte);
  writer.Write(header);
  const size_t header_size = writer.GetSize();
  const size_t size = header_size + body.size() + kAuthenticationTagSize;
  LOCALEMIX_CHECK(size <= buffer.size());
  const MutableByteView datagram(buffer.data(), size);
  config_.cipher->Encrypt(key, header.packet_number, datagram.first(header_size), body,
                          datagram.subspan(header_size));
  TransmitDatagram(next_hop, next_hop != nullptr ? next_hop->peer_address : source_address,
                   datagram);
}

std::optional<ByteView> PeerTransport::OpenPacket(TimePoint arrival, const PeerHeader& header,
                                                  ByteView datagram, DatagramBuffer& output) {
  const KeyEntry* entry = config_.keys.FindKey(header.key_id, ToUnixTime(arrival));
  if (entry == nullptr) return std::nullopt;
  const Key key = GetPacketKey(*entry, header);
  const size_t header_size = 1 + GetSerializedSize(header);
  const MutableByteView body(output.data(), datagram.size() - header_size - kAuthenticationTagSize);
  if (!config_.cipher->Decrypt(key, header.packet_number, datagram.first(header_size),
                               datagram.subspan(header_size), body)) {
    return std::nullopt;
  }
  // Only now, so that forged headers neither grow the cache nor evict from it.
  CachePacketKey(header, key);
  ++counters_.received_packets;
  return body;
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
  TransmitDatagram(destination, destination->peer_address, datagram);
}

void PeerTransport::FlushPackets() {
  if (std::exchange(has_queued_packets_, false)) sink_.Flush();
}

Key PeerTransport::GetPacketKey(const KeyEntry& entry, const PeerHeader& header) const {
  const auto cached = keys_.find(std::pair(header.sender, header.destination));
  if (cached != keys_.end() && cached->second.key_id == entry.id &&
      cached->second.session == header.sender_session) {
    return cached->second.key;
  }
  const KeyContext context{.sender = header.sender,
                           .destination = header.destination,
                           .sender_session = header.sender_session};
  return DeriveKey(entry.secret, Serialize(context));
}

void PeerTransport::CachePacketKey(const PeerHeader& header, const Key& key) {
  keys_[{header.sender, header.destination}] = {header.key_id, header.sender_session, key};
}

void PeerTransport::TransmitDatagram(const Member* member, const Address& address,
                                     ByteView datagram) {
  ++counters_.sent_packets;
  counters_.sent_bytes += datagram.size();
  if (member == nullptr || !directory_.IsLocalSite(member->site)) {
    counters_.inter_site_bytes += datagram.size();
  }
  sink_.Send(address, datagram);
  has_queued_packets_ = true;
}

}  // namespace localemix
