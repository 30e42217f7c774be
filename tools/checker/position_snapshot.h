#pragma once

#include <absl/container/flat_hash_map.h>

#include "checker/trajectory.h"

namespace localemix {

// The positions of the players who are online at one time, stored cell by cell.
class PositionSnapshot {
 public:
  // Players within `radius` of each other are neighbors. `trace` outlives the snapshot.
  PositionSnapshot(const Trace& trace, Duration time, double radius);

  // Returns at most `limit`.
  size_t CountNeighbors(size_t player_index, size_t limit = SIZE_MAX) const;

 private:
  using CellKey = std::pair<int32_t, int32_t>;
  struct Entry {
    ExactPoint position;
    size_t player_index = 0;
  };

  CellKey ToCellKey(ExactPoint position) const;

  const Trace& trace_;
  Duration time_;
  double radius_;
  absl::flat_hash_map<CellKey, std::vector<Entry>> cells_;
};

}  // namespace localemix
