#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/random.h"
#include "peer/member_directory.h"
#include "peer/peer_outbox.h"
#include "peer/peer_packet.h"
#include "peer/peer_types.h"
#include "peer/stall_monitor.h"

namespace localemix {

// Addresses, queues and counts the peer packets that one server sends.
class PeerTransport {
 public:
  PeerTransport(PeerNetworkConfig config, const MemberDirectory& directory)
      : config_(std::move(config)), directory_(directory) {}

  void SetKeys(const KeyRing& keys);
  void SetEpoch(Epoch epoch) { epoch_ = epoch; }
  void SetBacklogged(bool is_backlogged) { is_backlogged_ = is_backlogged; }
  bool IsBacklogged() const { return is_backlogged_; }
  StallMonitor& GetStallMonitor() { return stall_monitor_; }
  // Whether peers should avoid this server as a gateway or relay.
  bool DelaysForwarding(TimePoint now) const;

  // Fills in the sender, epoch and key ID of `header`. A destination that is not a member is
  // reached at `source_address`. Queues nothing while no key is valid.
  void SendPacket(TimePoint now, PeerHeader header, const Address& source_address, ByteView body);
  // Passes on an authentic datagram that names this server as its relay.
  void RelayPacket(const PeerHeader& header, ByteView datagram);
  PeerOutbox& GetOutbox() { return outbox_; }

  ClockId GetClockId() const { return ClockId{HashInteger(config_.seed)}; }
  CipherSuite GetPreferredSuite() const { return config_.cipher->GetPreferredSuite(); }
  NodeId GetLocalId() const { return config_.node_id; }
  PeerCounters& GetCounters() { return counters_; }
  const PeerCounters& GetCounters() const { return counters_; }

 private:
  const PacketKey& CacheKey(const KeyEntry& entry, const PeerHeader& header);
  void QueuePacket(const Member* next_hop, PeerOutbox::Packet packet);

  PeerNetworkConfig config_;
  const MemberDirectory& directory_;
  bool is_backlogged_ = false;
  StallMonitor stall_monitor_;
  Epoch epoch_{};
  absl::flat_hash_map<std::pair<NodeId, CipherSuite>, CachedPeerKey> keys_;  // By destination.
  PeerCounters counters_;
  PeerOutbox outbox_;
};

}  // namespace localemix
