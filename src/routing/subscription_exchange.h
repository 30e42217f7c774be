#pragma once

#include <absl/container/flat_hash_map.h>

#include "routing/interest_table.h"
#include "routing/subscriber_table.h"

namespace localemix {

// Tells peers this mixer's presence and subscriptions, and enters theirs in a SubscriberTable.
// Presence goes to every peer; subscriptions go only to the peers present in their tile.
class SubscriptionExchange : public InterestOutput {
 public:
  SubscriptionExchange(NodeId local_id, PeerNetwork& network, SubscriberTable& subscribers,
                       RouterCounters& counters)
      : local_id_(local_id), network_(network), subscribers_(subscribers), counters_(counters) {}

  // Queues a snapshot for `peer`, and every later change. Does nothing if `peer` is known.
  void AddPeer(NodeId peer);
  void RemovePeer(NodeId peer);

  void SetTile(TimePoint now, const TileKey& tile, const TileCells& cells) override;
  void RemoveTile(const TileKey& tile) override;

  // `peer` must have been added.
  void ReceiveRecord(TimePoint arrival, NodeId peer, const TileEntry& entry);
  void ReceiveRecord(TimePoint arrival, NodeId peer, const TileChange& change);
  void ReceiveRecord(TimePoint arrival, NodeId peer, const TileExit& exit);
  void QueueWatermark(NodeId peer, WatermarkRecord record);

  // Sends what is queued, as one reliable message for each peer.
  void SendRecords();

 private:
  void BroadcastPresence(const SubscriptionRecord& record);
  void QueueRecord(std::span<const NodeId> peers, const SubscriptionRecord& record);

  NodeId local_id_;
  PeerNetwork& network_;
  SubscriberTable& subscribers_;
  RouterCounters& counters_;
  absl::flat_hash_map<TileKey, TileCells> announced_tiles_;
  std::vector<NodeId> peers_;
  absl::flat_hash_map<NodeId, Bytes> outboxes_;  // One for each of `peers_`.
  std::vector<NodeId> pending_peers_;            // Those whose outbox is not empty.
};

}  // namespace localemix
