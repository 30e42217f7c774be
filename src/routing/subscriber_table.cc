#include "routing/subscriber_table.h"

namespace localemix {

void SubscriberTable::OpenTile(const TileKey& tile, TimePoint complete_time) {
  Tile& entry = tiles_[tile];
  entry.blocks = std::make_unique<Blocks>();
  entry.complete_time = complete_time;
}

void SubscriberTable::CloseTile(const TileKey& tile) {
  Tile& entry = tiles_.at(tile);
  entry.blocks.reset();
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
  if (entry.peers.empty() && entry.blocks == nullptr) tiles_.erase(tile);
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
  Blocks* blocks = FindBlocks(tile);
  if (blocks == nullptr) return;
  for (const BlockSubscription& subscription : subscriptions) {
    Block& block = (*blocks)[ToInteger(subscription.block)];
    auto& entries = subscription.lease_holder == kNoNode ? block.active : block.dormant;
    auto entry = std::find_if(entries.begin(), entries.end(), [&](const Entry& candidate) {
      return candidate.mixer == mixer && candidate.lease_holder == subscription.lease_holder;
    });
    if (entry == entries.end()) entry = entries.insert(entry, {mixer, subscription.lease_holder});
    entry->cells = subscription.cells;
    if (entry->cells == 0) entries.erase(entry);
  }
}

void SubscriberTable::RemoveSubscriptions(NodeId mixer, const TileKey& tile) {
  Blocks* blocks = FindBlocks(tile);
  if (blocks == nullptr) return;
  const auto belongs_to_mixer = [&](const Entry& entry) { return entry.mixer == mixer; };
  for (Block& block : *blocks) {
    std::erase_if(block.active, belongs_to_mixer);
    std::erase_if(block.dormant, belongs_to_mixer);
  }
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
  if (tile.blocks == nullptr) return;

  const bool may_repeat = !mixers.empty() || !unreachable.empty();
  const Block& block = (*tile.blocks)[ToInteger(cell.block)];
  for (const Entry& entry : block.active) {
    if ((entry.cells & cell.bit) != 0) mixers.push_back(entry.mixer);
  }
  if (!may_repeat) return;
  for (const Entry& entry : block.dormant) {
    if ((entry.cells & cell.bit) != 0 && unreachable.contains(entry.lease_holder)) {
      mixers.push_back(entry.mixer);
    }
  }
  std::sort(mixers.begin(), mixers.end());
  mixers.erase(std::unique(mixers.begin(), mixers.end()), mixers.end());
}

SubscriberTable::Blocks* SubscriberTable::FindBlocks(const TileKey& tile) {
  const auto entry = tiles_.find(tile);
  return entry == tiles_.end() ? nullptr : entry->second.blocks.get();
}

}  // namespace localemix
