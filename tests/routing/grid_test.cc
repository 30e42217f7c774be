#include "routing/grid.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace localemix {
namespace {

TEST(GridTest, BlockMasksHoldExactlyTheCellsOfABox) {
  Random random(1);
  const auto draw_metres = [&](double limit) {
    return static_cast<float>(random.DrawFraction() * limit);
  };
  for (int trial = 0; trial < 300; ++trial) {
    const Vector3 center{draw_metres(2000) - 1000, draw_metres(2000) - 1000, 0};
    const CellBox box = MakeCellBox(InstanceId{3}, center, draw_metres(300));
    std::map<std::pair<TileKey, BlockIndex>, CellMask> expected;
    for (int32_t y = box.min_y; y <= box.max_y; ++y) {
      for (int32_t x = box.min_x; x <= box.max_x; ++x) {
        const CellAddress cell = LocateCell(box.instance, {x * kCellSize, y * kCellSize, 0});
        expected[{cell.tile, cell.block}] |= cell.mask;
      }
    }
    decltype(expected) actual;
    VisitTiles(box, [&](const TileKey& tile) {
      VisitBlocks(box, tile, [&](BlockIndex block, CellMask cells) {
        actual[{tile, block}] = cells;
      });
    });
    ASSERT_EQ(actual, expected);
  }
}

}  // namespace
}  // namespace localemix
