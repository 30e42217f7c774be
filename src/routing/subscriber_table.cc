#include "routing/subscriber_table.h"

namespace localemix {

void SubscriberTable::OpenTile(const TileKey& tile, TimePoint complete_time) {
  Tile& entry = tiles_[tile];
  entry.subscriptions = std::make_unique<EntriesByBlock>();
  entry.unanswered_peers = entry.peers;
  entry.later_peers.clear();
  entry.complete_time = complete_time;
}

void SubscriberTable::CloseTile(const TileKey& tile) {
  Tile& entry = tiles_.at(tile);
  entry.subscriptions.reset();
  entry.complete_time = kDistantFuture;
  if (entry.peers.empty()) tiles_.erase(tile);
}

bool SubscriberTable::AddPresence(NodeId peer, const TileKey& tile) {
  Tile& entry = tiles_[tile];
  std::vector<NodeId>& peers = entry.peers;
  const auto position = std::lower_bound(peers.begin(), peers.end(), peer);
  if (position != peers.end() && *position == peer) return false;
  peers.insert(position, peer);
  if (entry.subscriptions != nullptr) entry.later_peers.push_back(peer);
  return true;
}

void SubscriberTable::RemovePresence(NodeId peer, const TileKey& tile) {
  RestartSubscriptions(peer, tile);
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
  const auto found = tiles_.find(tile);
  if (found == tiles_.end() || found->second.subscriptions == nullptr) return;
  for (const auto& [block, cells] : subscriptions) {
    Entries& entries = (*found->second.subscriptions)[ToInteger(block)];
    auto entry = std::ranges::find(entries, mixer, &SubscriptionSnapshot::Entry::mixer);
    if (entry == entries.end()) entry = entries.insert(entry, {mixer});
    if (const CellMask added_cells = cells & ~entry->cells; added_cells != 0)
      additions_[{tile, block}].push_back({mixer, added_cells});
    entry->cells = cells;
    if (cells == 0) entries.erase(entry);
  }
}

void SubscriberTable::RestartSubscriptions(NodeId peer, const TileKey& tile) {
  const auto found = tiles_.find(tile);
  if (found == tiles_.end() || found->second.subscriptions == nullptr) return;
  std::erase(found->second.unanswered_peers, peer);
  std::erase(found->second.later_peers, peer);
  for (Entries& entries : *found->second.subscriptions)
    std::erase_if(entries, [&](const auto& entry) { return entry.mixer == peer; });
}

std::span<const NodeId> SubscriberTable::GetPresentPeers(const TileKey& tile) const {
  const auto entry = tiles_.find(tile);
  if (entry == tiles_.end()) return {};
  return entry->second.peers;
}

void SubscriberTable::FindDestinations(TimePoint now, const CellAddress& cell,
                                       std::vector<NodeId>& mixers) const {
  mixers.clear();
  const auto found = tiles_.find(cell.tile);
  if (found == tiles_.end()) return;
  const Tile& tile = found->second;
  if (tile.subscriptions == nullptr) {
    mixers = tile.peers;
    return;
  }
  if (now < tile.complete_time) {
    mixers = tile.unanswered_peers;
    mixers.insert(mixers.end(), tile.later_peers.begin(), tile.later_peers.end());
  }
  const bool may_repeat = !mixers.empty();
  for (const auto& entry : (*tile.subscriptions)[ToInteger(cell.block)]) {
    if ((entry.cells & cell.mask) != 0) mixers.push_back(entry.mixer);
  }
  if (!may_repeat) return;
  std::sort(mixers.begin(), mixers.end());
  mixers.erase(std::unique(mixers.begin(), mixers.end()), mixers.end());
}

void SubscriberTable::AppendRecentSubscribers(const CellAddress& cell,
                                              std::vector<NodeId>& mixers) const {
  const auto additions = additions_.find({cell.tile, cell.block});
  if (additions == additions_.end()) return;
  for (const auto& [mixer, cells] : additions->second) {
    if ((cells & cell.mask) != 0 && std::ranges::count(mixers, mixer) == 0) mixers.push_back(mixer);
  }
}

std::vector<CellAddress> SubscriberTable::ListCells(NodeId mixer) const {
  std::vector<CellAddress> cells;
  for (const auto& [key, tile] : tiles_) {
    if (tile.subscriptions == nullptr) continue;
    for (size_t block = 0; block < tile.subscriptions->size(); ++block) {
      for (const auto& entry : (*tile.subscriptions)[block]) {
        if (entry.mixer == mixer)
          cells.push_back({key, static_cast<BlockIndex>(block), entry.cells});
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
      std::ranges::copy((*tile.subscriptions)[block], std::back_inserter(snapshot.entries));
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

}  // namespace localemix
