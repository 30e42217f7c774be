#pragma once

// The fixed horizontal grid of subscriptions. A tile has 8 x 8 blocks, and a block 8 x 8 cells.

#include <algorithm>
#include <array>
#include <compare>
#include <utility>

#include "base/geometry.h"
#include "base/ids.h"

namespace localemix {

inline constexpr float kCellSize = 8;  // Metres.
inline constexpr int kBlockShift = 3;   // Log2 of the cells along a block's edge.
inline constexpr int kTileShift = 6;    // Log2 of the cells along a tile's edge.
inline constexpr int kBlockWidth = 1 << kBlockShift;
inline constexpr int kTileWidth = 1 << kTileShift;
inline constexpr int kBlocksPerTileEdge = kTileWidth / kBlockWidth;

enum class BlockIndex : uint8_t { kMaxValue = kBlocksPerTileEdge * kBlocksPerTileEdge - 1 };
// Bit `8 * y + x` stands for the cell (x, y) of a block.
using CellMask = uint64_t;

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

// In metres.
struct Disc {
  InstanceId instance{};
  float x = 0;
  float y = 0;
  float radius = 0;

  bool ContainsDisc(const Disc& other) const {
    return instance == other.instance &&
           GetLength({x - other.x, y - other.y, 0}) + other.radius <= radius;
  }
};

// A rectangle of cells, with inclusive bounds. Empty by default.
struct CellBox {
  InstanceId instance{};
  int32_t min_x = 0;
  int32_t min_y = 0;
  int32_t max_x = -1;
  int32_t max_y = -1;

  bool OverlapsTile(const TileKey& tile) const {
    return instance == tile.instance && min_x >> kTileShift <= tile.x &&
           min_y >> kTileShift <= tile.y && max_x >> kTileShift >= tile.x &&
           max_y >> kTileShift >= tile.y;
  }
};

struct CellAddress {
  TileKey tile;
  BlockIndex block{};
  CellMask bit = 0;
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

// The smallest box that holds `disc`.
inline CellBox MakeCellBox(const Disc& disc) {
  return {disc.instance, ToCellCoordinate(disc.x - disc.radius),
          ToCellCoordinate(disc.y - disc.radius), ToCellCoordinate(disc.x + disc.radius),
          ToCellCoordinate(disc.y + disc.radius)};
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

// Calls `visit(block, cells)` for each block of `tile` with cells that `disc` touches.
template <typename Function>
void VisitBlocks(const Disc& disc, const TileKey& tile, const Function& visit) {
  const CellBox box = MakeCellBox(disc);
  const int32_t origin_x = tile.x * kTileWidth;
  const int32_t max_y = std::min(box.max_y, (tile.y + 1) * kTileWidth - 1);
  std::array<CellMask, kBlocksPerTileEdge> masks{};  // Of the current row of blocks.
  for (int32_t y = std::max(box.min_y, tile.y * kTileWidth); y <= max_y; ++y) {
    const float gap = std::max(std::abs((y + 0.5F) * kCellSize - disc.y) - kCellSize / 2, 0.0F);
    const float reach = std::sqrt(std::max(disc.radius * disc.radius - gap * gap, 0.0F));
    const int32_t first = std::clamp(ToCellCoordinate(disc.x - reach) - origin_x, 0, kTileWidth);
    const int32_t end = std::clamp(ToCellCoordinate(disc.x + reach) + 1 - origin_x, 0, kTileWidth);
    for (int32_t x = first; x < end; x = (x / kBlockWidth + 1) * kBlockWidth) {
      const auto row =
          static_cast<uint8_t>(((1 << std::min(end - x, kBlockWidth)) - 1) << x % kBlockWidth);
      masks[x / kBlockWidth] |= CellMask{row} << (y & (kBlockWidth - 1)) * kBlockWidth;
    }
    if (y != max_y && (y + 1) % kBlockWidth != 0) continue;
    for (int32_t column = 0; column < kBlocksPerTileEdge; ++column) {
      const CellMask cells = std::exchange(masks[column], 0);
      if (cells != 0) visit(ToBlockIndex(column * kBlockWidth, y), cells);
    }
  }
}

}  // namespace localemix
