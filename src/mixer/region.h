#pragma once

#include "routing/grid.h"

namespace localemix {

// A square of 2 x 2 cells: the unit in which a mixer divides the world among its cores.
struct CoreRegion {
  InstanceId instance{};
  int32_t x = 0;
  int32_t y = 0;
  auto operator<=>(const CoreRegion&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const CoreRegion& region) {
    return State::combine(std::move(state), region.instance,
                          int64_t{region.x} << 32 | static_cast<uint32_t>(region.y));
  }
};

inline CoreRegion LocateRegion(InstanceId instance, Vector3 position) {
  return {instance, ToCellCoordinate(position.x) >> 1, ToCellCoordinate(position.y) >> 1};
}

// Calls `visit(region)` for `center` and the eight regions around it.
template <typename Function>
void VisitNeighborhood(const CoreRegion& center, const Function& visit) {
  for (int32_t y = center.y - 1; y <= center.y + 1; ++y) {
    for (int32_t x = center.x - 1; x <= center.x + 1; ++x) visit(CoreRegion{center.instance, x, y});
  }
}

}  // namespace localemix
