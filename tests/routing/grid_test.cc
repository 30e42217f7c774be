#include "routing/grid.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace localemix {
namespace {

TEST(GridTest, BlockMasksHoldExactlyTheCellsThatADiscTouches) {
  Random random(1);
  const auto draw_metres = [&](double limit) {
    return static_cast<float>(random.DrawFraction() * limit);
  };
  for (int trial = 0; trial < 300; ++trial) {
    const Vector3 center{draw_metres(2000) - 1000, draw_metres(2000) - 1000, 0};
    const Disc disc{InstanceId{3}, center.x, center.y, draw_metres(300)};
    const CellBox box = MakeCellBox(disc);
    std::map<std::pair<TileKey, BlockIndex>, CellMask> expected;
    for (int32_t y = box.min_y; y <= box.max_y; ++y) {
      for (int32_t x = box.min_x; x <= box.max_x; ++x) {
        const Vector3 nearest{std::clamp(center.x, x * kCellSize, (x + 1) * kCellSize),
                              std::clamp(center.y, y * kCellSize, (y + 1) * kCellSize), 0};
        if (GetLength(nearest - center) > disc.radius) continue;
        const CellAddress cell = LocateCell(box.instance, {x * kCellSize, y * kCellSize, 0});
        expected[{cell.tile, cell.block}] |= cell.bit;
      }
    }
    decltype(expected) actual;
    VisitTiles(box, [&](const TileKey& tile) {
      VisitBlocks(disc, tile, [&](BlockIndex block, CellMask cells) {
        actual[{tile, block}] = cells;
      });
    });
    ASSERT_EQ(actual, expected);
  }
}

}  // namespace
}  // namespace localemix
