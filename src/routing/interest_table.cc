#include "routing/interest_table.h"

namespace localemix {
namespace {

// From a player's movement until its peers apply the subscription: the uplink, the wait for a
// batch and a one-way trip between sites.
constexpr float kSubscriptionLeadSeconds = 0.75F;
// Presence leads by this much more, because peers answer it with their subscriptions.
constexpr float kPresenceLeadSeconds = 1;
// Presence outlasts a tile's last listener and its last frame. So a mixer announces a tile at most
// once in the shorter time, whatever its clients do.
constexpr Duration kListenerLinger = 5s;
constexpr Duration kSpeechLinger = 30s;

float GetSubscriptionRadius(const VerifiedPose& pose, float hearing_range) {
  return hearing_range + pose.max_speed * kSubscriptionLeadSeconds;
}

}  // namespace

CellBox MakeSubscriptionBox(const VerifiedPose& pose, float hearing_range) {
  return MakeCellBox(pose.instance, pose.pose.position, GetSubscriptionRadius(pose, hearing_range));
}

bool InterestTable::UpdateListener(PlayerIndex index, const VerifiedPose& pose) {
  if (index >= listeners_.size()) listeners_.resize(index + 1);
  const auto make_box = [&](float box_radius) {
    return MakeCellBox(pose.instance, pose.pose.position, box_radius);
  };
  const Listener& previous = listeners_[index];
  const float radius = GetSubscriptionRadius(pose, hearing_range_);
  if (radius == previous.radius && previous.subscribed.ContainsBox(make_box(radius))) return false;

  const bool is_urgent = !previous.subscribed.ContainsBox(make_box(hearing_range_));
  const Listener listener{make_box(radius),
                          make_box(radius + pose.max_speed * kPresenceLeadSeconds), radius};
  ReplaceListener(index, listener);
  if (is_urgent) MarkTilesUrgent(listener.subscribed);
  return is_urgent;
}

void InterestTable::RemoveListener(PlayerIndex index) {
  if (FindCells(index) != nullptr) ReplaceListener(index, {});
}

void InterestTable::RecordSpeech(TimePoint now, const TileKey& key) {
  const auto [tile, is_new] = tiles_.try_emplace(key);
  tile->second.expiry = now + kSpeechLinger;
  if (!is_new) return;
  MarkTileChanged(key);
  urgent_tiles_.push_back(key);
}

const CellBox* InterestTable::FindCells(PlayerIndex index) const {
  return index < listeners_.size() && listeners_[index].radius > 0 ? &listeners_[index].subscribed
                                                                   : nullptr;
}

void InterestTable::FlushUrgentChanges(TimePoint now, InterestOutput& output) {
  for (const TileKey& key : urgent_tiles_) FlushTile(now, key, output);
  urgent_tiles_.clear();
}

void InterestTable::FlushChanges(TimePoint now, InterestOutput& output) {
  FlushUrgentChanges(now, output);
  if (now < next_batch_) return;
  next_batch_ = now + kWatermarkInterval;
  for (const TileKey& key : changed_tiles_) FlushTile(now, key, output);
  changed_tiles_.clear();
  RemoveExpiredTiles(now, output);
}

void InterestTable::ReplaceListener(PlayerIndex index, const Listener& listener) {
  const Listener previous = std::exchange(listeners_[index], listener);
  VisitTiles(previous.presence, [&](const TileKey& key) {
    if (listener.presence.OverlapsTile(key)) return;
    std::erase(MarkTileChanged(key).listeners, index);
  });
  VisitTiles(listener.presence, [&](const TileKey& key) {
    Tile& tile = MarkTileChanged(key);
    if (previous.presence.OverlapsTile(key)) return;
    tile.listeners.push_back(index);
  });
}

void InterestTable::MarkTilesUrgent(const CellBox& box) {
  VisitTiles(box, [&](const TileKey& key) {
    // A flush visits each listener of the tile, so a crowd must not flush for every arrival.
    const Tile& tile = tiles_.at(key);
    CellMask new_cells = 0;
    VisitBlocks(box, key, [&](BlockIndex block, CellMask cells) {
      new_cells |= cells & ~tile.cells[ToInteger(block)];
    });
    if (new_cells != 0) urgent_tiles_.push_back(key);
  });
}

InterestTable::Tile& InterestTable::MarkTileChanged(const TileKey& key) {
  Tile& tile = tiles_[key];
  if (!std::exchange(tile.is_changed, true)) changed_tiles_.push_back(key);
  return tile;
}

void InterestTable::FlushTile(TimePoint now, const TileKey& key, InterestOutput& output) {
  Tile& tile = tiles_.at(key);
  if (!std::exchange(tile.is_changed, false)) return;
  tile.cells = {};
  for (const PlayerIndex index : tile.listeners) {
    VisitBlocks(listeners_[index].subscribed, key,
                [&](BlockIndex block, CellMask cells) { tile.cells[ToInteger(block)] |= cells; });
  }
  output.SetTile(now, key, tile.cells);
  tile.expiry = std::max(tile.expiry, now + kListenerLinger);
}

void InterestTable::RemoveExpiredTiles(TimePoint now, InterestOutput& output) {
  std::vector<TileKey> expired_tiles;
  for (const auto& [key, tile] : tiles_) {
    if (tile.listeners.empty() && tile.expiry <= now) expired_tiles.push_back(key);
  }
  std::ranges::sort(expired_tiles);  // The hash map's order differs between runs.
  for (const TileKey& key : expired_tiles) {
    output.RemoveTile(key);
    tiles_.erase(key);
  }
}

}  // namespace localemix
