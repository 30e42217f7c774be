#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <span>
#include <vector>

#include "routing/router.h"
#include "routing/subscription_records.h"

namespace localemix {

// The cells to which a player at `pose` must be subscribed.
CellBox MakeSubscriptionBox(const VerifiedPose& pose, float hearing_range);

// Receives the changes of an InterestTable.
class InterestOutput {
 public:
  virtual ~InterestOutput() = default;

  // The mixer is present in `tile`. `subscriptions` are ordered by CompareSubscriptionKeys.
  virtual void SetTile(TimePoint now, const TileKey& tile,
                       std::span<const BlockSubscription> subscriptions) = 0;
  virtual void RemoveTile(const TileKey& tile) = 0;
};

// Derives the tiles in which a mixer is present, and the cells that it subscribes to, from its
// players. Margins cover ordinary movement, so its changes are batched. Others are urgent.
class InterestTable {
 public:
  void SetHearingRange(float range) { hearing_range_ = range; }

  // Returns true if an active subscription began that earlier margins do not cover.
  bool UpdatePlayer(PlayerIndex index, const VerifiedPose& pose, Interest interest,
                    NodeId lease_holder);
  void RemovePlayer(PlayerIndex index);
  void PrefetchPlayer(PlayerIndex index) const;
  // Returns null unless the player has Interest::kActive.
  const CellBox* FindActiveCells(PlayerIndex index) const;

  void FlushUrgentChanges(TimePoint now, InterestOutput& output);
  // Passes on the urgent changes and, when a batch is due, all others.
  void FlushChanges(TimePoint now, InterestOutput& output);
  void RequestBatch() { next_batch_ = kDistantPast; }
  TimePoint GetNextBatch() const { return next_batch_; }

 private:
  struct Player {
    CellBox subscribed;  // With Interest::kNone, only the bound on movement without an update.
    CellBox presence;    // Holds `subscribed`. Empty for an unused index.
    Interest interest{};
    NodeId lease_holder{};  // kNoNode unless dormant.
    float radius = 0;       // Metres: the hearing range and the margin.
  };

  struct Tile {
    std::vector<PlayerIndex> players;
    // The active subscriptions as last flushed, by BlockIndex.
    std::array<CellMask, kBlocksPerTileEdge * kBlocksPerTileEdge> active_cells{};
    TimePoint expiry = kDistantFuture;
    bool is_changed = false;
  };

  void ReplacePlayer(PlayerIndex index, const Player& player);
  void MarkTilesUrgent(const CellBox& box);
  Tile& MarkTileChanged(const TileKey& key);
  void FlushTile(TimePoint now, const TileKey& key, InterestOutput& output);
  void RemoveExpiredTiles(TimePoint now, InterestOutput& output);

  float hearing_range_ = WorldSettings().hearing_range;
  std::vector<Player> players_;
  absl::flat_hash_map<TileKey, Tile> tiles_;
  std::vector<TileKey> changed_tiles_;
  std::vector<TileKey> urgent_tiles_;
  std::deque<std::pair<TimePoint, TileKey>> expiries_;  // In order of time. Some are stale.
  std::vector<BlockSubscription> subscription_buffer_;
  TimePoint next_batch_ = kDistantPast;
};

}  // namespace localemix
