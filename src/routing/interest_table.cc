#include "routing/interest_table.h"

#include "base/prefetch.h"

namespace localemix {
namespace {

// From a player's movement until its peers apply the subscription: the uplink, the wait for a
// batch and a one-way trip between sites.
constexpr float kSubscriptionLeadSeconds = 0.75F;
// Presence leads by this much more, because peers answer it with their subscriptions.
constexpr float kPresenceLeadSeconds = 1;
// Metres. A dormant subscription attracts no frames, so it trades precision for fewer updates.
constexpr float kInactiveSlack = 24;
// Presence outlasts a tile's last player, so that movement along a border does not repeat it.
constexpr Duration kPresenceLinger = 5s;

// `subscriptions` stay ordered by CompareSubscriptionKeys.
void MergeSubscription(std::vector<BlockSubscription>& subscriptions,
                       const BlockSubscription& added) {
  const auto position =
      std::lower_bound(subscriptions.begin(), subscriptions.end(), added, CompareSubscriptionKeys);
  if (position == subscriptions.end() || CompareSubscriptionKeys(added, *position)) {
    subscriptions.insert(position, added);
  } else {
    position->cells |= added.cells;
  }
}

float GetSubscriptionRadius(const VerifiedPose& pose, float hearing_range) {
  return hearing_range + pose.max_speed * kSubscriptionLeadSeconds;
}

}  // namespace

CellBox MakeSubscriptionBox(const VerifiedPose& pose, float hearing_range) {
  return MakeCellBox(pose.instance, pose.pose.position, GetSubscriptionRadius(pose, hearing_range));
}

bool InterestTable::UpdatePlayer(PlayerIndex index, const VerifiedPose& pose, Interest interest,
                                 NodeId lease_holder) {
  if (interest == Interest::kDormant && lease_holder == kNoNode) interest = Interest::kNone;
  if (interest != Interest::kDormant) lease_holder = kNoNode;
  if (index >= players_.size()) players_.resize(index + 1);
  const auto make_box = [&](float box_radius) {
    return MakeCellBox(pose.instance, pose.pose.position, box_radius);
  };
  const Player& previous = players_[index];
  const float radius = GetSubscriptionRadius(pose, hearing_range_);
  if (interest == previous.interest && lease_holder == previous.lease_holder &&
      radius == previous.radius && previous.subscribed.ContainsBox(make_box(radius))) {
    return false;
  }

  const bool is_active = interest == Interest::kActive;
  const bool is_urgent = is_active && (previous.interest != Interest::kActive ||
                                       !previous.subscribed.ContainsBox(make_box(hearing_range_)));
  const float subscribed_radius = radius + (is_active ? 0 : kInactiveSlack);
  const Player player{make_box(subscribed_radius),
                      make_box(subscribed_radius + pose.max_speed * kPresenceLeadSeconds), interest,
                      lease_holder, radius};
  ReplacePlayer(index, player);
  if (is_urgent) MarkTilesUrgent(player.subscribed);
  return is_urgent;
}

void InterestTable::PrefetchPlayer(PlayerIndex index) const {
  if (index < players_.size()) PrefetchObject(players_[index]);
}

void InterestTable::RemovePlayer(PlayerIndex index) {
  if (index >= players_.size()) return;
  ReplacePlayer(index, {});
}

const CellBox* InterestTable::FindActiveCells(PlayerIndex index) const {
  const bool is_active = index < players_.size() && players_[index].interest == Interest::kActive;
  return is_active ? &players_[index].subscribed : nullptr;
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

void InterestTable::ReplacePlayer(PlayerIndex index, const Player& player) {
  const Player previous = std::exchange(players_[index], player);
  VisitTiles(previous.presence, [&](const TileKey& key) {
    if (player.presence.OverlapsTile(key)) return;
    std::erase(MarkTileChanged(key).players, index);
  });
  VisitTiles(player.presence, [&](const TileKey& key) {
    Tile& tile = MarkTileChanged(key);
    if (previous.presence.OverlapsTile(key)) return;
    tile.players.push_back(index);
  });
}

void InterestTable::MarkTilesUrgent(const CellBox& box) {
  VisitTiles(box, [&](const TileKey& key) {
    // A flush visits each player of the tile, so a crowd must not flush for every arrival.
    const Tile& tile = tiles_.at(key);
    CellMask new_cells = 0;
    VisitBlocks(box, key, [&](BlockIndex block, CellMask cells) {
      new_cells |= cells & ~tile.active_cells[ToInteger(block)];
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
  subscription_buffer_.clear();
  tile.active_cells = {};
  for (const PlayerIndex index : tile.players) {
    const Player& player = players_[index];
    if (player.interest == Interest::kNone) continue;
    VisitBlocks(player.subscribed, key, [&](BlockIndex block, CellMask cells) {
      MergeSubscription(subscription_buffer_, {block, player.lease_holder, cells});
      if (player.interest == Interest::kActive) tile.active_cells[ToInteger(block)] |= cells;
    });
  }
  output.SetTile(now, key, subscription_buffer_);
  tile.expiry = tile.players.empty() ? now + kPresenceLinger : kDistantFuture;
  if (tile.players.empty()) expiries_.emplace_back(tile.expiry, key);
}

void InterestTable::RemoveExpiredTiles(TimePoint now, InterestOutput& output) {
  for (; !expiries_.empty() && expiries_.front().first <= now; expiries_.pop_front()) {
    const auto tile = tiles_.find(expiries_.front().second);
    if (tile == tiles_.end() || tile->second.expiry > now) continue;
    output.RemoveTile(tile->first);
    tiles_.erase(tile);
  }
}

}  // namespace localemix
