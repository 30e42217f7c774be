#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/node.h"
#include "routing/member_directory.h"
#include "routing/peer_packet.h"
#include "routing/peer_types.h"

namespace localemix {

// Encrypts, decrypts, addresses and counts one server's peer packets. The key of a packet depends
// on its sender, destination and sender's session; the nonce is its packet number.
class PeerTransport {
 public:
  PeerTransport(const PeerNetworkConfig& config, const MemberDirectory& directory,
                DatagramSink& sink)
      : config_(config), directory_(directory), sink_(sink) {}

  void SetKeys(const KeyRing& keys);
  void SetEpoch(Epoch epoch) { epoch_ = epoch; }

  // Fills in the sender, epoch and key ID of `header`. A destination that is not a member is
  // reached at `source_address`. Sends nothing while no key is valid.
  void SendPacket(TimePoint now, PeerHeader header, const Address& source_address, ByteView body);
  // Returns the body, inside `output`, or nullopt if `datagram` is not authentic.
  std::optional<ByteView> OpenPacket(TimePoint arrival, const PeerHeader& header, ByteView datagram,
                                     DatagramBuffer& output);
  // Passes on an authentic datagram that names this server as its relay.
  void RelayPacket(const PeerHeader& header, ByteView datagram);
  // Makes the packets since the last call leave now.
  void FlushPackets();

  PeerCounters& GetCounters() { return counters_; }
  const PeerCounters& GetCounters() const { return counters_; }

 private:
  struct DerivedKey {
    uint32_t key_id = 0;
    SessionId session = kNoSession;
    Key key{};
  };

  Key GetPacketKey(const KeyEntry& entry, const PeerHeader& header) const;
  void CachePacketKey(const PeerHeader& header, const Key& key);
  void TransmitDatagram(const Member* member, const Address& address, ByteView datagram);
  UnixTime ToUnixTime(TimePoint time) const {
    return config_.clock_origin + time.time_since_epoch();
  }

  PeerNetworkConfig config_;
  const MemberDirectory& directory_;
  DatagramSink& sink_;
  Epoch epoch_{};
  absl::flat_hash_map<std::pair<NodeId, NodeId>, DerivedKey> keys_;  // By sender and destination.
  PeerCounters counters_;
  bool has_queued_packets_ = false;
};

}  // namespace localemix
