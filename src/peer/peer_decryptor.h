#pragma once

#include <absl/container/flat_hash_map.h>

#include <shared_mutex>

#include "peer/peer_packet.h"
#include "peer/peer_types.h"

namespace localemix {

// Authenticates and decrypts the peer packets that one server receives. Thread-safe: a call waits
// only while another stores the key of a new session.
class PeerDecryptor {
 public:
  explicit PeerDecryptor(PeerNetworkConfig config) : config_(std::move(config)) {}

  void SetKeys(const KeyRing& keys);
  // Returns whether `datagram` is authentic. One that names this server as its relay stays
  // encrypted.
  bool DecryptInPlace(TimePoint arrival, const PeerHeader& header, MutableByteView datagram);

 private:
  bool DecryptWithKey(const PacketKey& key, const PeerHeader& header,
                      MutableByteView datagram) const;

  std::shared_mutex mutex_;  // Guards `config_.keys` and the members below.
  PeerNetworkConfig config_;
  uint64_t key_ring_version_ = 0;
  // By sender, destination and suite.
  absl::flat_hash_map<std::tuple<NodeId, NodeId, CipherSuite>, CachedPeerKey> keys_;
};

}  // namespace localemix
