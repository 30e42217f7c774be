#pragma once

#include <absl/container/flat_hash_map.h>

#include "checker/trajectory.h"

namespace localemix {

// A spatial hash of trajectories, by their horizontal bounding boxes.
class TrajectoryGrid {
 public:
  void InsertPlayer(uint32_t player_index, const Trajectory& trajectory) {
    VisitCells(trajectory, 0, [&](CellKey key) { cells_[key].push_back(player_index); });
  }

  // Appends, at least once, each player who may come within `radius` of `trajectory`.
  void FindCandidates(const Trajectory& trajectory, double radius,
                      std::vector<uint32_t>& player_indices) const;

 private:
  using CellKey = std::pair<int32_t, int32_t>;

  template <typename Visitor>
  static void VisitCells(const Trajectory& trajectory, double radius, const Visitor& visit) {
    constexpr double kCellSize = 40;
    const auto to_cell = [](double value) {
      return static_cast<int32_t>(std::floor(value / kCellSize));
    };
    for (const LineSegment& segment : trajectory) {
      const auto [min_x, max_x] = std::minmax(segment.start.x, segment.end.x);
      const auto [min_y, max_y] = std::minmax(segment.start.y, segment.end.y);
      for (int32_t x = to_cell(min_x - radius); x <= to_cell(max_x + radius); ++x) {
        for (int32_t y = to_cell(min_y - radius); y <= to_cell(max_y + radius); ++y) visit({x, y});
      }
    }
  }

  std::span<const uint32_t> GetCellPlayers(CellKey key) const;

  absl::flat_hash_map<CellKey, absl::InlinedVector<uint32_t, 4>> cells_;
};

}  // namespace localemix
