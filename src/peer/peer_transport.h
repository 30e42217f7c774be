#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/job_batcher.h"
#include "base/node.h"
#include "base/random.h"
#include "peer/member_directory.h"
#include "peer/peer_packet.h"
#include "peer/peer_types.h"

namespace localemix {

// Encrypts, decrypts, addresses and counts one server's peer packets. The key of a packet depends
// on its sender, destination and sender's session; the nonce is its packet number.
class PeerTransport {
 public:
  PeerTransport(const PeerNetworkConfig& config, const MemberDirectory& directory,
                WorkerPool& workers, std::vector<DatagramSink*> sinks);

  void SetKeys(const KeyRing& keys);
  // First lets every packet that cites the previous epoch leave, those to clients included.
  void SetEpoch(Epoch epoch);
  void SetBacklogged(bool is_backlogged) { is_backlogged_ = is_backlogged; }
  bool IsBacklogged() const { return is_backlogged_; }

  // Fills in the sender, epoch and key ID of `header`. A destination that is not a member is
  // reached at `source_address`. Sends nothing while no key is valid.
  void SendPacket(TimePoint now, PeerHeader header, const Address& source_address, ByteView body);
  // Returns whether `datagram` is authentic. One that names this server as its relay stays
  // encrypted.
  bool DecryptInPlace(TimePoint arrival, const PeerHeader& header, MutableByteView datagram) const;
  // Returns the body of a datagram that has passed DecryptInPlace.
  ByteView AcceptPacket(TimePoint arrival, const PeerHeader& header, ByteView datagram);
  // Passes on an authentic datagram that names this server as its relay.
  void RelayPacket(const PeerHeader& header, ByteView datagram);
  // Makes the packets since the last call leave now.
  void FlushPackets();

  ClockId GetClockId() const { return ClockId{HashInteger(config_.seed)}; }
  NodeId GetLocalId() const { return config_.node_id; }
  PeerCounters& GetCounters() { return counters_; }
  const PeerCounters& GetCounters() const { return counters_; }

 private:
  struct DerivedKey {
    uint32_t key_id = 0;
    SessionId session = kNoSession;
    Key key{};
  };

  struct PendingPacket {
    Address destination;
    std::optional<Key> key;  // Absent if `data` is encrypted already.
    uint64_t nonce = 0;
    size_t header_size = 0;
    size_t size = 0;  // Includes the authentication tag.
    DatagramBuffer data;
  };

  const Key* FindCachedKey(const PeerHeader& header) const;
  const Key& CacheKey(const KeyEntry& entry, const PeerHeader& header);
  PendingPacket& QueuePacket(const Member* member, const Address& address, size_t size);
  void TransmitPackets(std::span<PendingPacket> packets, size_t worker_index) const;
  UnixTime ToUnixTime(TimePoint time) const {
    return config_.clock_origin + time.time_since_epoch();
  }

  PeerNetworkConfig config_;
  const MemberDirectory& directory_;
  WorkerPool& workers_;
  std::vector<DatagramSink*> sinks_;
  bool is_backlogged_ = false;
  Epoch epoch_{};
  absl::flat_hash_map<std::pair<NodeId, NodeId>, DerivedKey> keys_;  // By sender and destination.
  PeerCounters counters_;
  JobBatcher<PendingPacket> batcher_;
};

}  // namespace localemix
