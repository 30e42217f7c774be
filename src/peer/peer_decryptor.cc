#include "peer/peer_decryptor.h"

#include <mutex>

namespace localemix {

void PeerDecryptor::SetKeys(const KeyRing& keys) {
  const std::unique_lock lock(mutex_);
  config_.keys = keys;
  ++key_ring_version_;
  keys_.clear();
}

bool PeerDecryptor::DecryptInPlace(TimePoint arrival, const PeerHeader& header,
                                   MutableByteView datagram) {
  const std::tuple direction(header.sender, header.destination, header.suite);
  std::shared_lock read_lock(mutex_);
  const KeyEntry* entry = config_.keys.FindKey(header.key_id, config_.ToUnixTime(arrival));
  if (entry == nullptr) return false;
  const PeerKeyContext context(header);
  if (const auto cached = keys_.find(direction);
      cached != keys_.end() && cached->second.context == context) {
    return DecryptWithKey(cached->second.key, header, datagram);
  }
  const PacketKey key = DerivePacketKey(*entry, header);
  const uint64_t key_ring_version = key_ring_version_;
  read_lock.unlock();
  if (!DecryptWithKey(key, header, datagram)) return false;
  // Only now, so that forged headers neither grow the cache nor evict from it.
  const std::unique_lock write_lock(mutex_);
  if (key_ring_version == key_ring_version_)
    keys_.insert_or_assign(direction, CachedPeerKey{context, key});
  return true;
}

bool PeerDecryptor::DecryptWithKey(const PacketKey& key, const PeerHeader& header,
                                   MutableByteView datagram) const {
  const size_t header_size = GetHeaderSize(header);
  const MutableByteView ciphertext = datagram.subspan(header_size);
  DatagramBuffer discarded;
  const MutableByteView output = header.relay == config_.node_id ? discarded : ciphertext;
  return config_.cipher->Decrypt(key, header.packet_number, datagram.first(header_size), ciphertext,
                                 output.first(ciphertext.size() - kAuthenticationTagSize));
}

}  // namespace localemix
