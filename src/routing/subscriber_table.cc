#include "routing/subscriber_table.h"

namespace localemix {

void SubscriberTable::OpenTile(const TileKey& tile, TimePoint complete_time) {
  Tile& entry = tiles_[tile];
  entry.subscriptions = std::make_unique<Subscriptions>();
  entry.complete_time = complete_time;
}

void SubscriberTable::CloseTile(const TileKey& tile) {
  Tile& entry = tiles_.at(tile);
  entry.subscriptions.reset();
  entry.complete_time = kDistantFuture;
  if (entry.peers.empty()) tiles_.erase(tile);
}

bool SubscriberTable::AddPresence(NodeId peer, const TileKey& tile) {
  std::vector<NodeId>& peers = tiles_[tile].peers;
  const auto position = std::lower_bound(peers.begin(), peers.end(), peer);
  if (position != peers.end() && *position == peer) return false;
  peers.insert(position, peer);
  return true;
}

void SubscriberTable::RemovePresence(NodeId peer, const TileKey& tile) {
  RemoveSubscriptions(peer, tile);
  Tile& entry = tiles_[tile];
  std::erase(entry.peers, peer);
  if (entry.peers.empty() && entry.subscriptions == nullptr) tiles_.erase(tile);
}

void SubscriberTable::RemovePeer(NodeId peer) {
  std::vector<TileKey> peer_tiles;
  for (const auto& [key, tile] : tiles_) {
    if (std::binary_search(tile.peers.begin(), tile.peers.end(), peer)) peer_tiles.push_back(key);
  }
  for (const TileKey& tile : peer_tiles) RemovePresence(peer, tile);
}

void SubscriberTable::ApplySubscriptions(NodeId mixer, const TileKey& tile,
                                         std::span<const BlockSubscription> subscriptions) {
  Subscriptions* stored = FindSubscriptions(tile);
  if (stored == nullptr) return;
  for (const BlockSubscription& subscription : subscriptions) {
    Entries& entries = subscription.lease_holder == kNoNode
                           ? stored->active_by_block[ToInteger(subscription.block)]
                           : stored->dormant_by_holder[subscription.lease_holder];
    auto entry = std::find_if(entries.begin(), entries.end(), [&](const Entry& candidate) {
      return candidate.mixer == mixer && candidate.block == subscription.block;
    });
    if (entry == entries.end()) entry = entries.insert(entry, {mixer, subscription.block});
    entry->cells = subscription.cells;
    if (entry->cells == 0) entries.erase(entry);
  }
}

void SubscriberTable::RemoveSubscriptions(NodeId mixer, const TileKey& tile) {
  Subscriptions* stored = FindSubscriptions(tile);
  if (stored == nullptr) return;
  const auto belongs_to_mixer = [&](const Entry& entry) { return entry.mixer == mixer; };
  for (Entries& entries : stored->active_by_block) std::erase_if(entries, belongs_to_mixer);
  for (auto& [holder, entries] : stored->dormant_by_holder)
    std::erase_if(entries, belongs_to_mixer);
}

std::span<const NodeId> SubscriberTable::GetPresentPeers(const TileKey& tile) const {
  const auto entry = tiles_.find(tile);
  if (entry == tiles_.end()) return {};
  return entry->second.peers;
}

void SubscriberTable::FindDestinations(TimePoint now, const CellAddress& cell,
                                       const NodeSet& unreachable,
                                       std::vector<NodeId>& mixers) const {
  mixers.clear();
  const auto found = tiles_.find(cell.tile);
  if (found == tiles_.end()) return;
  const Tile& tile = found->second;
  if (now < tile.complete_time) mixers = tile.peers;
  if (tile.subscriptions == nullptr) return;

  const auto append_subscribers = [&](const Entries& entries) {
    for (const Entry& entry : entries) {
      if (entry.block == cell.block && (entry.cells & cell.mask) != 0)
        mixers.push_back(entry.mixer);
    }
  };
  const auto& dormant = tile.subscriptions->dormant_by_holder;
  for (const NodeId holder : unreachable) {
    if (const auto entries = dormant.find(holder); entries != dormant.end()) {
      append_subscribers(entries->second);
    }
  }
  const bool may_repeat = !mixers.empty();
  append_subscribers(tile.subscriptions->active_by_block[ToInteger(cell.block)]);
  if (!may_repeat) return;
  std::sort(mixers.begin(), mixers.end());
  mixers.erase(std::unique(mixers.begin(), mixers.end()), mixers.end());
}

std::vector<CellAddress> SubscriberTable::ListActiveCells(NodeId mixer) const {
  std::vector<CellAddress> cells;
  for (const auto& [key, tile] : tiles_) {
    if (tile.subscriptions == nullptr) continue;
    for (const Entries& entries : tile.subscriptions->active_by_block) {
      for (const Entry& entry : entries) {
        if (entry.mixer == mixer) cells.push_back({key, entry.block, entry.cells});
      }
    }
  }
  return cells;
}

void SubscriberTable::FillSnapshot(SubscriptionSnapshot& snapshot) const {
  for (const auto& [key, tile] : tiles_) {
    if (tile.subscriptions == nullptr) continue;
    SubscriptionSnapshot::BlockOffsets& offsets = snapshot.offsets[key];
    offsets[0] = snapshot.entries.size();
    for (size_t block = 0; block + 1 < offsets.size(); ++block) {
      for (const Entry& entry : tile.subscriptions->active_by_block[block])
        snapshot.entries.push_back({entry.mixer, entry.cells});
      offsets[block + 1] = snapshot.entries.size();
    }
  }
}

std::vector<NodeId> SubscriberTable::ListSharingPeers() const {
  NodeSet peers;
  for (const auto& [key, tile] : tiles_) {
    if (tile.subscriptions != nullptr) peers.insert(tile.peers.begin(), tile.peers.end());
  }
  return {peers.begin(), peers.end()};
}

SubscriberTable::Subscriptions* SubscriberTable::FindSubscriptions(const TileKey& tile) {
  const auto entry = tiles_.find(tile);
  return entry == tiles_.end() ? nullptr : entry->second.subscriptions.get();
}

}  // namespace localemix
