#pragma once

#include <absl/container/flat_hash_map.h>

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

  // The mixer is present in `tile`. It subscribes to `cells`.
  virtual void SetTile(TimePoint now, const TileKey& tile, const TileCells& cells) = 0;
  virtual void RemoveTile(const TileKey& tile) = 0;
};

// Derives the cells that a mixer subscribes to from its listeners, and the tiles in which it is
// present from them and from the frames that it publishes. Margins cover ordinary movement, so its
// changes are batched. Others are urgent.
class InterestTable {
 public:
  void SetHearingRange(float range) { hearing_range_ = range; }

  // Returns true if a subscription began that earlier margins do not cover.
  bool UpdateListener(PlayerIndex index, const VerifiedPose& pose);
  void RemoveListener(PlayerIndex index);
  // The mixer publishes a frame in `key`, and so needs the subscriptions of its peers there.
  void RecordSpeech(TimePoint now, const TileKey& key);
  // Returns null unless `index` is a listener.
  const CellBox* FindCells(PlayerIndex index) const;

  void FlushUrgentChanges(TimePoint now, InterestOutput& output);
  // Passes on the urgent changes and, when a batch is due, all others.
  void FlushChanges(TimePoint now, InterestOutput& output);
  void RequestBatch() { next_batch_ = kDistantPast; }
  TimePoint GetNextBatch() const { return next_batch_; }

 private:
  struct Listener {
    CellBox subscribed;
    CellBox presence;  // Holds `subscribed`. Both are empty for an unused index.
    float radius = 0;  // Metres: the hearing range and the margin.
  };

  struct Tile {
    std::vector<PlayerIndex> listeners;
    TileCells cells{};                // As last flushed.
    TimePoint expiry = kDistantPast;  // Applies while `listeners` is empty.
    bool is_changed = false;
  };

  void ReplaceListener(PlayerIndex index, const Listener& listener);
  void MarkTilesUrgent(const CellBox& box);
  Tile& MarkTileChanged(const TileKey& key);
  void FlushTile(TimePoint now, const TileKey& key, InterestOutput& output);
  void RemoveExpiredTiles(TimePoint now, InterestOutput& output);

  float hearing_range_ = WorldSettings().hearing_range;
  std::vector<Listener> listeners_;
  absl::flat_hash_map<TileKey, Tile> tiles_;
  std::vector<TileKey> changed_tiles_;
  std::vector<TileKey> urgent_tiles_;
  TimePoint next_batch_ = kDistantPast;
};

}  // namespace localemix
