#include "routing/subscriber_table.h"

#include "base/prefetch.h"

namespace localemix {
namespace {

// A subscriber counts as new for three frames, of which two may be lost.
constexpr Duration kNewSubscriberDuration = 3 * kFrameDuration;

}  // namespace

size_t SubscriberTable::Subscriptions::FindOrAddEntry(NodeId mixer, BlockIndex block,
                                                      TimePoint expiry_time) {
  const size_t end = offsets[ToInteger(block) + 1];
  size_t free_index = end;
  for (size_t index = offsets[ToInteger(block)]; index < end; ++index) {
    if (entries[index].mixer == mixer) return index;
    if (entries[index].cells == 0 && additions[index].time < expiry_time) free_index = index;
  }
  if (free_index == end) {
    entries.emplace(entries.begin() + static_cast<ptrdiff_t>(end));
    additions.emplace(additions.begin() + static_cast<ptrdiff_t>(end));
    for (uint32_t& offset : std::span(offsets).subspan(ToInteger(block) + 1)) ++offset;
  }
  entries[free_index].mixer = mixer;
  return free_index;
}

void SubscriberTable::Subscriptions::VisitAdditions(const CellAddress& cell, TimePoint start_time,
                                                    const auto& visit) const {
  if (addition_time < start_time) return;
  const size_t block = ToInteger(cell.block);
  for (size_t index = offsets[block]; index < offsets[block + 1]; ++index) {
    if (additions[index].time >= start_time && (additions[index].cells & cell.mask) != 0)
      visit(entries[index].mixer);
  }
}

void SubscriberTable::Subscriptions::PrefetchBlock(BlockIndex block) const {
  const size_t start = offsets[ToInteger(block)];
  const size_t count = offsets[ToInteger(block) + 1] - start;
  PrefetchBytes(entries.data() + start, count * sizeof(SubscriptionSnapshot::Entry));
  PrefetchBytes(additions.data() + start, count * sizeof(Addition));
}

void SubscriberTable::PrefetchTile(const TileKey& tile) const {
  open_tiles_.prefetch(tile);
  present_peers_.prefetch(tile);
}

void SubscriberTable::OpenTile(const TileKey& tile, TimePoint complete_time) {
  const std::span<const NodeId> peers = GetPresentPeers(tile);
  open_tiles_[tile] = {.complete_time = complete_time,
                       .unanswered_peers = {peers.begin(), peers.end()}};
  for (const NodeId peer : peers) ++shared_tile_counts_[peer];
}

void SubscriberTable::CloseTile(const TileKey& tile) {
  open_tiles_.erase(tile);
  for (const NodeId peer : GetPresentPeers(tile)) UncountSharedTile(peer);
}

bool SubscriberTable::AddPresence(NodeId peer, const TileKey& tile) {
  PeerList& peers = present_peers_[tile];
  auto* const position = std::lower_bound(peers.begin(), peers.end(), peer);
  if (position != peers.end() && *position == peer) return false;
  peers.insert(position, peer);
  if (const auto open = open_tiles_.find(tile); open != open_tiles_.end()) {
    open->second.later_peers.push_back(peer);
    ++shared_tile_counts_[peer];
  }
  return true;
}

void SubscriberTable::RemovePresence(NodeId peer, const TileKey& tile) {
  RestartSubscriptions(peer, tile);
  const auto found = present_peers_.find(tile);
  if (found == present_peers_.end()) return;
  PeerList& peers = found->second;
  auto* const position = std::ranges::find(peers, peer);
  if (position == peers.end()) return;
  peers.erase(position);
  if (peers.empty()) present_peers_.erase(found);
  if (open_tiles_.contains(tile)) UncountSharedTile(peer);
}

void SubscriberTable::RemovePeer(NodeId peer) {
  std::vector<TileKey> peer_tiles;
  for (const auto& [tile, peers] : present_peers_) {
    if (std::ranges::binary_search(peers, peer)) peer_tiles.push_back(tile);
  }
  for (const TileKey& tile : peer_tiles) RemovePresence(peer, tile);
}

void SubscriberTable::ApplySubscriptions(TimePoint now, NodeId mixer, const TileKey& tile,
                                         std::span<const BlockSubscription> subscriptions) {
  const auto found = open_tiles_.find(tile);
  if (found == open_tiles_.end()) return;
  Subscriptions& open = found->second;
  // A message can have arrived before ClearAdditions, and be read after it.
  now = std::max(now, clear_time_);
  const TimePoint expiry_time = std::min(clear_time_, now - kNewSubscriberDuration);
  for (const BlockSubscription& subscription : subscriptions)
    open.PrefetchBlock(subscription.block);
  for (const auto& [block, cells] : subscriptions) {
    const size_t index = open.FindOrAddEntry(mixer, block, expiry_time);
    const CellMask added_cells = cells & ~std::exchange(open.entries[index].cells, cells);
    if (added_cells == 0) continue;
    Addition& addition = open.additions[index];
    addition = {now, added_cells | (addition.time >= expiry_time ? addition.cells : 0)};
    open.addition_time = std::max(open.addition_time, now);
  }
}

void SubscriberTable::RestartSubscriptions(NodeId peer, const TileKey& tile) {
  const auto found = open_tiles_.find(tile);
  if (found == open_tiles_.end()) return;
  std::erase(found->second.unanswered_peers, peer);
  std::erase(found->second.later_peers, peer);
  for (SubscriptionSnapshot::Entry& entry : found->second.entries) {
    if (entry.mixer == peer) entry.cells = 0;
  }
}

std::span<const NodeId> SubscriberTable::GetPresentPeers(const TileKey& tile) const {
  const auto found = present_peers_.find(tile);
  if (found == present_peers_.end()) return {};
  return found->second;
}

bool SubscriberTable::FindDestinations(TimePoint now, const CellAddress& cell,
                                       std::vector<NodeId>& mixers) const {
  const Subscriptions* open = FindSubscriptions(cell.tile);
  bool has_new_mixer = FillDestinations(now, cell, open, mixers);
  if (open != nullptr)
    open->VisitAdditions(cell, now - kNewSubscriberDuration, [&](NodeId) { has_new_mixer = true; });
  return has_new_mixer;
}

void SubscriberTable::PrefetchDestinations(std::span<const CellAddress> cells) const {
  for (const CellAddress& cell : cells) open_tiles_.prefetch(cell.tile);
  absl::InlinedVector<const Subscriptions*, 32> tiles;
  for (const CellAddress& cell : cells) tiles.push_back(FindSubscriptions(cell.tile));
  for (const Subscriptions* open : tiles) {
    if (open != nullptr) PrefetchBytes(open, offsetof(Subscriptions, unanswered_peers));
  }
  for (size_t index = 0; index < cells.size(); ++index) {
    if (tiles[index] != nullptr) tiles[index]->PrefetchBlock(cells[index].block);
  }
}

void SubscriberTable::FindRecentDestinations(TimePoint now, const CellAddress& cell,
                                             std::vector<NodeId>& mixers) const {
  const Subscriptions* open = FindSubscriptions(cell.tile);
  FillDestinations(now, cell, open, mixers);
  if (open == nullptr) return;
  open->VisitAdditions(cell, clear_time_, [&](NodeId mixer) {
    if (std::ranges::count(mixers, mixer) == 0) mixers.push_back(mixer);
  });
}

bool SubscriberTable::FillDestinations(TimePoint now, const CellAddress& cell,
                                       const Subscriptions* subscriptions,
                                       std::vector<NodeId>& mixers) const {
  if (subscriptions == nullptr) {
    const std::span<const NodeId> peers = GetPresentPeers(cell.tile);
    mixers.assign(peers.begin(), peers.end());
    return true;
  }
  mixers.clear();
  const size_t block = ToInteger(cell.block);
  const uint32_t end = subscriptions->offsets[block + 1];
  for (uint32_t index = subscriptions->offsets[block]; index < end; ++index) {
    const SubscriptionSnapshot::Entry& entry = subscriptions->entries[index];
    if ((entry.cells & cell.mask) != 0) mixers.push_back(entry.mixer);
  }
  if (now >= subscriptions->complete_time) return false;
  const size_t subscriber_count = mixers.size();
  std::ranges::copy(subscriptions->unanswered_peers, std::back_inserter(mixers));
  std::ranges::copy(subscriptions->later_peers, std::back_inserter(mixers));
  if (mixers.size() == subscriber_count) return false;
  std::sort(mixers.begin(), mixers.end());
  mixers.erase(std::unique(mixers.begin(), mixers.end()), mixers.end());
  return true;
}

std::vector<CellAddress> SubscriberTable::ListCells(NodeId mixer) const {
  std::vector<CellAddress> cells;
  for (const auto& [tile, open] : open_tiles_) {
    for (size_t block = 0; block + 1 < open.offsets.size(); ++block) {
      for (size_t index = open.offsets[block]; index < open.offsets[block + 1]; ++index) {
        if (const auto& entry = open.entries[index]; entry.mixer == mixer && entry.cells != 0)
          cells.push_back({tile, static_cast<BlockIndex>(block), entry.cells});
      }
    }
  }
  return cells;
}

void SubscriberTable::FillSnapshot(const NodeSet& failed_peers,
                                   SubscriptionSnapshot& snapshot) const {
  size_t entry_count = 0;
  for (const auto& [tile, open] : open_tiles_) entry_count += open.entries.size();
  snapshot.entries.reserve(entry_count);
  snapshot.tiles.reserve(open_tiles_.size());
  for (const auto& [key, open] : open_tiles_) {
    SubscriptionSnapshot::Tile& tile = snapshot.tiles[key];
    tile.first_entry = snapshot.entries.size();
    tile.offsets = open.offsets;
    snapshot.entries.insert(snapshot.entries.end(), open.entries.begin(), open.entries.end());
    tile.first_peer = snapshot.peers.size();
    for (const NodeId peer : GetPresentPeers(key)) {
      if (!failed_peers.contains(peer) || std::ranges::count(open.unanswered_peers, peer) > 0)
        snapshot.peers.push_back(peer);
    }
    tile.peer_count = snapshot.peers.size() - tile.first_peer;
  }
}

std::vector<NodeId> SubscriberTable::ListSharingPeers() const {
  std::vector<NodeId> peers;
  peers.reserve(shared_tile_counts_.size() + 1);
  for (const auto& [peer, count] : shared_tile_counts_) peers.push_back(peer);
  return peers;
}

const SubscriberTable::Subscriptions* SubscriberTable::FindSubscriptions(
    const TileKey& tile) const {
  const auto found = open_tiles_.find(tile);
  return found == open_tiles_.end() ? nullptr : &found->second;
}

void SubscriberTable::UncountSharedTile(NodeId peer) {
  if (--shared_tile_counts_.at(peer) == 0) shared_tile_counts_.erase(peer);
}

}  // namespace localemix
