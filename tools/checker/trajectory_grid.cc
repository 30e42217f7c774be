#include "checker/trajectory_grid.h"

#include "workload/trace_lookup.h"

namespace localemix {

void TrajectoryGrid::FindCandidates(const Trajectory& trajectory, double radius,
                                    std::vector<uint32_t>& player_indices) const {
  VisitCells(trajectory, radius, [&](CellKey key) {
    const std::span<const uint32_t> players = GetCellPlayers(key);
    player_indices.insert(player_indices.end(), players.begin(), players.end());
  });
}

TrajectoryGrid TrajectoryGrid::BuildSnapshot(const Trace& trace, Duration time) {
  TrajectoryGrid grid;
  for (uint32_t index = 0; index < trace.players.size(); ++index) {
    const TracePlayer& player = trace.players[index];
    if (IsOnline(player, time)) grid.InsertPlayer(index, GetTrajectory(player, {time, time}));
  }
  return grid;
}

size_t TrajectoryGrid::CountNeighbors(const Trace& trace, size_t player_index, Duration time,
                                      double radius, size_t limit) const {
  const ExactPoint center = LocatePlayer(trace.players[player_index], time);
  size_t count = 0;
  VisitCells({{center, center}}, radius, [&](CellKey key) {
    for (const uint32_t index : GetCellPlayers(key)) {
      if (count == limit) return;
      if (index == player_index) continue;
      if (GetDistance(center, LocatePlayer(trace.players[index], time)) <= radius) ++count;
    }
  });
  return count;
}

std::span<const uint32_t> TrajectoryGrid::GetCellPlayers(CellKey key) const {
  const auto cell = cells_.find(key);
  if (cell == cells_.end()) return {};
  return cell->second;
}

}  // namespace localemix
