#include "peer/peer_transport.h"

#include "base/serialization.h"

namespace localemix {
namespace {

// They take about 0.1 ms. Fewer leave sooner from the calling thread than from another.
constexpr size_t kPacketsPerJob = 12;

}  // namespace

PeerTransport::PeerTransport(const PeerNetworkConfig& config, const MemberDirectory& directory,
                             WorkerPool& workers, std::vector<DatagramSink*> sinks)
    : config_(config),
      directory_(directory),
      workers_(workers),
      sinks_(std::move(sinks)),
      batcher_(workers, 0, std::bind_front(&PeerTransport::TransmitPackets, this)) {}

void PeerTransport::SetKeys(const KeyRing& keys) {
  config_.keys = keys;
  keys_.clear();
}

void PeerTransport::SetEpoch(Epoch epoch) {
  if (std::exchange(epoch_, epoch) == epoch) return;
  FlushPackets();
  workers_.WaitForAllJobs();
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

  const size_t header_size = GetHeaderSize(header);
  PendingPacket& packet =
      QueuePacket(next_hop, next_hop != nullptr ? next_hop->peer_address : source_address,
                  header_size + body.size() + kAuthenticationTagSize);
  packet.key = CacheKey(*entry, header);
  packet.nonce = header.packet_number;
  packet.header_size = header_size;
  Writer writer(packet.data);
  writer.Write(kPeerFirstByte);
  writer.Write(header);
  writer.WriteRaw(body.data(), body.size());
}

bool PeerTransport::DecryptInPlace(TimePoint arrival, const PeerHeader& header,
                                   MutableByteView datagram) const {
  const KeyEntry* entry = config_.keys.FindKey(header.key_id, ToUnixTime(arrival));
  if (entry == nullptr) return false;
  const Key* cached_key = FindCachedKey(header);
  const size_t header_size = GetHeaderSize(header);
  const MutableByteView ciphertext = datagram.subspan(header_size);
  DatagramBuffer discarded;
  const MutableByteView output = header.relay == config_.node_id ? discarded : ciphertext;
  return config_.cipher->Decrypt(
      cached_key != nullptr ? *cached_key : DerivePacketKey(*entry, header), header.packet_number,
      datagram.first(header_size), ciphertext,
      output.first(ciphertext.size() - kAuthenticationTagSize));
}

ByteView PeerTransport::AcceptPacket(TimePoint arrival, const PeerHeader& header,
                                     ByteView datagram) {
  // Only now, so that forged headers neither grow the cache nor evict from it.
  CacheKey(*config_.keys.FindKey(header.key_id, ToUnixTime(arrival)), header);
  ++counters_.received_packets;
  return datagram.first(datagram.size() - kAuthenticationTagSize).subspan(GetHeaderSize(header));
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
  PendingPacket& packet = QueuePacket(destination, destination->peer_address, datagram.size());
  packet.key.reset();
  CopyDatagram(datagram, packet.data);
}

void PeerTransport::FlushPackets() { batcher_.ProcessItems(); }

const Key* PeerTransport::FindCachedKey(const PeerHeader& header) const {
  const auto cached = keys_.find(std::pair(header.sender, header.destination));
  const bool is_current = cached != keys_.end() && cached->second.key_id == header.key_id &&
                          cached->second.session == header.sender_session;
  return is_current ? &cached->second.key : nullptr;
}

const Key& PeerTransport::CacheKey(const KeyEntry& entry, const PeerHeader& header) {
  if (const Key* key = FindCachedKey(header)) return *key;
  DerivedKey& cached = keys_[{header.sender, header.destination}];
  cached = {header.key_id, header.sender_session, DerivePacketKey(entry, header)};
  return cached.key;
}

PeerTransport::PendingPacket& PeerTransport::QueuePacket(const Member* member,
                                                         const Address& address, size_t size) {
  LOCALEMIX_CHECK(size <= kMaxDatagramSize);
  ++counters_.sent_packets;
  counters_.sent_bytes += size;
  if (member == nullptr || !directory_.IsLocalSite(member->site))
    counters_.inter_site_bytes += size;
  if (batcher_.GetItemCount() == kPacketsPerJob) batcher_.PostItems();
  PendingPacket& packet = batcher_.AddItem();
  packet.destination = address;
  packet.size = size;
  return packet;
}

void PeerTransport::TransmitPackets(std::span<PendingPacket> packets, size_t worker_index) const {
  DatagramSink& sink = *sinks_[worker_index];
  for (PendingPacket& packet : packets) {
    const MutableByteView datagram(packet.data.data(), packet.size);
    if (packet.key) {
      const MutableByteView ciphertext = datagram.subspan(packet.header_size);
      config_.cipher->Encrypt(*packet.key, packet.nonce, datagram.first(packet.header_size),
                              ciphertext.first(ciphertext.size() - kAuthenticationTagSize),
                              ciphertext);
    }
    sink.Send(packet.destination, datagram);
  }
  sink.Flush();
}

}  // namespace localemix
