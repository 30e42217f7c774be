#pragma once

// The fixed horizontal grid of subscriptions. A tile has 4 x 4 blocks, and a block 8 x 8 cells.

#include <algorithm>
#include <array>
#include <compare>

#include "base/geometry.h"
#include "base/ids.h"

namespace localemix {

inline constexpr float kCellSize = 16;  // Metres.
inline constexpr int kBlockShift = 3;   // Log2 of the cells along a block's edge.
inline constexpr int kTileShift = 5;    // Log2 of the cells along a tile's edge.
inline constexpr int kBlockWidth = 1 << kBlockShift;
inline constexpr int kTileWidth = 1 << kTileShift;
inline constexpr int kBlocksPerTileEdge = kTileWidth / kBlockWidth;

enum class BlockIndex : uint8_t { kMaxValue = kBlocksPerTileEdge * kBlocksPerTileEdge - 1 };
// Bit `8 * y + x` stands for the cell (x, y) of a block.
using CellMask = uint64_t;
// By BlockIndex.
using TileCells = std::array<CellMask, size_t{kBlocksPerTileEdge} * kBlocksPerTileEdge>;

struct TileKey {
  InstanceId instance{};
  int32_t x = 0;
  int32_t y = 0;
  LOCALEMIX_FIELDS(instance, x, y)
  auto operator<=>(const TileKey&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const TileKey& tile) {
    return State::combine(std::move(state), tile.instance, tile.x, tile.y);
  }
};

// A rectangle of cells, with inclusive bounds. Empty by default.
struct CellBox {
  InstanceId instance{};
  int32_t min_x = 0;
  int32_t min_y = 0;
  int32_t max_x = -1;
  int32_t max_y = -1;
  LOCALEMIX_FIELDS(instance, min_x, min_y, max_x, max_y)
  auto operator<=>(const CellBox&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const CellBox& box) {
    return State::combine(std::move(state), box.instance, box.min_x, box.min_y, box.max_x,
                          box.max_y);
  }

  bool ContainsBox(const CellBox& other) const {
    return instance == other.instance && min_x <= other.min_x && min_y <= other.min_y &&
           max_x >= other.max_x && max_y >= other.max_y;
  }
  // `other` is in the same instance, and neither box is empty.
  CellBox Unite(const CellBox& other) const {
    return {instance, std::min(min_x, other.min_x), std::min(min_y, other.min_y),
            std::max(max_x, other.max_x), std::max(max_y, other.max_y)};
  }
  bool OverlapsTile(const TileKey& tile) const {
    return instance == tile.instance && min_x >> kTileShift <= tile.x &&
           min_y >> kTileShift <= tile.y && max_x >> kTileShift >= tile.x &&
           max_y >> kTileShift >= tile.y;
  }
};

// Cells of one block.
struct CellAddress {
  TileKey tile;
  BlockIndex block{};
  CellMask mask = 0;
  bool operator==(const CellAddress&) const = default;
};

inline int32_t ToCellCoordinate(float metres) {
  return static_cast<int32_t>(std::floor(metres / kCellSize));
}

// `x` and `y` are cell coordinates.
constexpr BlockIndex ToBlockIndex(int32_t x, int32_t y) {
  return static_cast<BlockIndex>((y & (kTileWidth - 1)) / kBlockWidth * kBlocksPerTileEdge +
                                 (x & (kTileWidth - 1)) / kBlockWidth);
}

inline CellAddress LocateCell(InstanceId instance, Vector3 position) {
  const int32_t x = ToCellCoordinate(position.x);
  const int32_t y = ToCellCoordinate(position.y);
  return {{instance, x >> kTileShift, y >> kTileShift},
          ToBlockIndex(x, y),
          CellMask{1} << ((y & (kBlockWidth - 1)) * kBlockWidth + (x & (kBlockWidth - 1)))};
}

// The smallest box that holds every point within `radius` metres of `center`.
inline CellBox MakeCellBox(InstanceId instance, Vector3 center, float radius) {
  return {instance, ToCellCoordinate(center.x - radius), ToCellCoordinate(center.y - radius),
          ToCellCoordinate(center.x + radius), ToCellCoordinate(center.y + radius)};
}

// Calls `visit(tile)` for each tile that `box` overlaps.
template <typename Function>
void VisitTiles(const CellBox& box, const Function& visit) {
  for (int32_t y = box.min_y >> kTileShift; y <= box.max_y >> kTileShift; ++y) {
    for (int32_t x = box.min_x >> kTileShift; x <= box.max_x >> kTileShift; ++x) {
      visit(TileKey{box.instance, x, y});
    }
  }
}

// Calls `visit(block, cells)` for each block of `tile` in which `box` has cells.
template <typename Function>
void VisitBlocks(const CellBox& box, const TileKey& tile, const Function& visit) {
  constexpr int32_t kLastCell = kBlockWidth - 1;
  constexpr CellMask kFirstColumn = 0x0101010101010101;
  const int32_t min_x = std::max(box.min_x, tile.x * kTileWidth);
  const int32_t min_y = std::max(box.min_y, tile.y * kTileWidth);
  const int32_t max_x = std::min(box.max_x, (tile.x + 1) * kTileWidth - 1);
  const int32_t max_y = std::min(box.max_y, (tile.y + 1) * kTileWidth - 1);
  for (int32_t y = min_y; y <= max_y; y = (y | kLastCell) + 1) {
    const int32_t height = std::min(y | kLastCell, max_y) - y + 1;
    const CellMask column = kFirstColumn >> (kBlockWidth - height) * kBlockWidth
                                                << (y & kLastCell) * kBlockWidth;
    for (int32_t x = min_x; x <= max_x; x = (x | kLastCell) + 1) {
      const int32_t width = std::min(x | kLastCell, max_x) - x + 1;
      const CellMask row = ((CellMask{1} << width) - 1) << (x & kLastCell);
      visit(ToBlockIndex(x, y), row * column);
    }
  }
}

}  // namespace localemix
