#include "routing/subscription_exchange.h"

#include <set>

#include "base/serialization.h"

namespace localemix {
namespace {

TileChange MakeTileChange(const TileKey& tile, const TileCells& previous,
                          const TileCells& current) {
  TileChange change{tile};
  for (size_t block = 0; block < current.size(); ++block) {
    if (previous[block] != current[block])
      change.subscriptions.push_back({static_cast<BlockIndex>(block), current[block]});
  }
  return change;
}

}  // namespace

void SubscriptionExchange::AddPeer(NodeId peer) {
  if (!outboxes_.try_emplace(peer).second) return;
  peers_.push_back(peer);
  // Sorted, because the iteration order of a hash table differs between runs.
  std::set<TileKey> tiles;
  for (const auto& [tile, cells] : announced_tiles_) tiles.insert(tile);
  for (const TileKey& tile : tiles) QueueRecord({&peer, 1}, TileEntry{tile});
}

void SubscriptionExchange::RemovePeer(NodeId peer) {
  outboxes_.erase(peer);
  std::erase(peers_, peer);
  std::erase(pending_peers_, peer);
  subscribers_.RemovePeer(peer);
}

void SubscriptionExchange::SetTile(TimePoint now, const TileKey& tile, const TileCells& cells) {
  const auto [announced, is_new] = announced_tiles_.try_emplace(tile);
  if (is_new) {
    subscribers_.OpenTile(tile, now + kMaxSubscriptionDelay);
    BroadcastPresence(TileEntry{tile});
  }
  const TileChange change = MakeTileChange(tile, std::exchange(announced->second, cells), cells);
  if (change.subscriptions.empty()) return;
  subscribers_.ApplySubscriptions(now, local_id_, tile, change.subscriptions);
  QueueRecord(subscribers_.GetPresentPeers(tile), change);
}

void SubscriptionExchange::RemoveTile(const TileKey& tile) {
  announced_tiles_.erase(tile);
  subscribers_.CloseTile(tile);
  BroadcastPresence(TileExit{tile});
}

void SubscriptionExchange::ReceiveRecord(TimePoint /*arrival*/, NodeId peer,
                                         const TileEntry& entry) {
  if (!subscribers_.AddPresence(peer, entry.tile))
    return subscribers_.RestartSubscriptions(peer, entry.tile);
  const auto announced = announced_tiles_.find(entry.tile);
  if (announced == announced_tiles_.end()) return;
  // Repeating the entry clears changes that were in flight while `peer` left and came back.
  QueueRecord({&peer, 1}, entry);
  const TileChange change = MakeTileChange(entry.tile, {}, announced->second);
  if (!change.subscriptions.empty()) QueueRecord({&peer, 1}, change);
}

void SubscriptionExchange::ReceiveRecord(TimePoint arrival, NodeId peer, const TileChange& change) {
  subscribers_.ApplySubscriptions(arrival, peer, change.tile, change.subscriptions);
}

void SubscriptionExchange::ReceiveRecord(TimePoint /*arrival*/, NodeId peer, const TileExit& exit) {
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
