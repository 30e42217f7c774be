#include "checker/trajectory_grid.h"

namespace localemix {

void TrajectoryGrid::FindCandidates(const Trajectory& trajectory, double radius,
                                    std::vector<uint32_t>& player_indices) const {
  VisitCells(trajectory, radius, [&](CellKey key) {
    const std::span<const uint32_t> players = GetCellPlayers(key);
    player_indices.insert(player_indices.end(), players.begin(), players.end());
  });
}

std::span<const uint32_t> TrajectoryGrid::GetCellPlayers(CellKey key) const {
  const auto cell = cells_.find(key);
  if (cell == cells_.end()) return {};
  return cell->second;
}

}  // namespace localemix
