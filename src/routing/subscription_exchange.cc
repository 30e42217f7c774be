#include "routing/subscription_exchange.h"

#include <set>

#include "base/serialization.h"

namespace localemix {
namespace {

// Replaces `differences` with what turns `previous` into `current`. Both are ordered.
void FindDifferences(std::span<const BlockSubscription> previous,
                     std::span<const BlockSubscription> current,
                     std::vector<BlockSubscription>& differences) {
  differences.clear();
  std::set_difference(previous.begin(), previous.end(), current.begin(), current.end(),
                      std::back_inserter(differences), CompareSubscriptionKeys);
  for (BlockSubscription& removed : differences) removed.cells = 0;
  std::set_difference(current.begin(), current.end(), previous.begin(), previous.end(),
                      std::back_inserter(differences));
}

}  // namespace

void SubscriptionExchange::AddPeer(NodeId peer) {
  if (!outboxes_.try_emplace(peer).second) return;
  peers_.push_back(peer);
  // Sorted, because the iteration order of a hash table differs between runs.
  std::set<TileKey> tiles;
  for (const auto& [tile, subscriptions] : announced_tiles_) tiles.insert(tile);
  for (const TileKey& tile : tiles) QueueRecord({&peer, 1}, TileEntry{tile});
}

void SubscriptionExchange::RemovePeer(NodeId peer) {
  outboxes_.erase(peer);
  std::erase(peers_, peer);
  std::erase(pending_peers_, peer);
  subscribers_.RemovePeer(peer);
}

void SubscriptionExchange::SetTile(TimePoint now, const TileKey& tile,
                                   std::span<const BlockSubscription> subscriptions) {
  const auto [announced, is_new] = announced_tiles_.try_emplace(tile);
  if (is_new) {
    subscribers_.OpenTile(tile, now + kMaxSubscriptionDelay);
    BroadcastPresence(TileEntry{tile});
  }
  FindDifferences(announced->second, subscriptions, differences_);
  subscribers_.ApplySubscriptions(local_id_, tile, differences_);
  QueueSubscriptions(subscribers_.GetPresentPeers(tile), tile, differences_);
  announced->second.assign(subscriptions.begin(), subscriptions.end());
}

void SubscriptionExchange::RemoveTile(const TileKey& tile) {
  announced_tiles_.erase(tile);
  subscribers_.CloseTile(tile);
  BroadcastPresence(TileExit{tile});
}

void SubscriptionExchange::ReceiveRecord(NodeId peer, const TileEntry& entry) {
  if (!subscribers_.AddPresence(peer, entry.tile)) {
    return subscribers_.RemoveSubscriptions(peer, entry.tile);
  }
  const auto announced = announced_tiles_.find(entry.tile);
  if (announced == announced_tiles_.end()) return;
  // Repeating the entry clears changes that were in flight while `peer` left and came back.
  QueueRecord({&peer, 1}, entry);
  QueueSubscriptions({&peer, 1}, entry.tile, announced->second);
}

void SubscriptionExchange::ReceiveRecord(NodeId peer, const TileChange& change) {
  subscribers_.ApplySubscriptions(peer, change.tile, change.subscriptions);
}

void SubscriptionExchange::ReceiveRecord(NodeId peer, const TileExit& exit) {
  subscribers_.RemovePresence(peer, exit.tile);
}

void SubscriptionExchange::QueueWatermark(NodeId peer, WatermarkRecord record) {
  QueueRecord({&peer, 1}, std::move(record));
}

void SubscriptionExchange::SendRecords() {
  for (const NodeId peer : pending_peers_) {
    Bytes& outbox = outboxes_.at(peer);
    network_.SendReliableMessage(peer, PeerChannel::kSubscription, outbox);
    counters_.subscription_bytes += outbox.size();
    outbox.clear();
  }
  pending_peers_.clear();
}

void SubscriptionExchange::BroadcastPresence(const SubscriptionRecord& record) {
  counters_.presence_bytes += peers_.size() * GetSerializedSize(record);
  QueueRecord(peers_, record);
}

void SubscriptionExchange::QueueSubscriptions(std::span<const NodeId> peers, const TileKey& tile,
                                              std::span<const BlockSubscription> subscriptions) {
  for (TileChange change{tile}; !subscriptions.empty();) {
    const auto part = subscriptions.first(std::min(subscriptions.size(), kMaxTileChangeSize));
    subscriptions = subscriptions.subspan(part.size());
    change.subscriptions.assign(part.begin(), part.end());
    QueueRecord(peers, change);
  }
}

void SubscriptionExchange::QueueRecord(std::span<const NodeId> peers,
                                       const SubscriptionRecord& record) {
  const Bytes bytes = Serialize(record);
  for (const NodeId peer : peers) {
    Bytes& outbox = outboxes_.at(peer);
    if (outbox.empty()) pending_peers_.push_back(peer);
    outbox.insert(outbox.end(), bytes.begin(), bytes.end());
  }
}

}  // namespace localemix
