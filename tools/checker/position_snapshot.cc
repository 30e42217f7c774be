#include "checker/position_snapshot.h"

#include "workload/trace_lookup.h"

namespace localemix {

PositionSnapshot::PositionSnapshot(const Trace& trace, Duration time, double radius)
    : trace_(trace), time_(time), radius_(radius) {
  for (size_t index = 0; index < trace.players.size(); ++index) {
    if (!IsOnline(trace.players[index], time)) continue;
    const ExactPoint position = LocatePlayer(trace.players[index], time);
    cells_[ToCellKey(position)].push_back({position, index});
  }
}

size_t PositionSnapshot::CountNeighbors(size_t player_index, size_t limit) const {
  const ExactPoint center = LocatePlayer(trace_.players[player_index], time_);
  const auto [center_x, center_y] = ToCellKey(center);
  size_t count = 0;
  for (const int32_t x : {center_x, center_x - 1, center_x + 1}) {
    for (const int32_t y : {center_y, center_y - 1, center_y + 1}) {
      const auto cell = cells_.find(CellKey{x, y});
      if (cell == cells_.end()) continue;
      for (const Entry& entry : cell->second) {
        if (count == limit) return count;
        if (entry.player_index == player_index) continue;
        count += GetDistance(center, entry.position) <= radius_ ? 1 : 0;
      }
    }
  }
  return count;
}

PositionSnapshot::CellKey PositionSnapshot::ToCellKey(ExactPoint position) const {
  return {static_cast<int32_t>(std::floor(position.x / radius_)),
          static_cast<int32_t>(std::floor(position.y / radius_))};
}

}  // namespace localemix
