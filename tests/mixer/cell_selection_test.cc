#include "mixer/core/cell_selection.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

constexpr InstanceId kInstance{3};

TEST(CellSelectionTest, HoldsExactlyTheCellsOfABoxAcrossTiles) {
  CellSelection selection;
  selection.AddBox({kInstance, -3, -2, 3, 9});
  for (int y = -20; y <= 20; ++y) {
    for (int x = -20; x <= 20; ++x) {
      const Vector3 position{static_cast<float>(x) * kCellSize, static_cast<float>(y) * kCellSize,
                             0};
      ASSERT_EQ(selection.MayContain(kInstance, position), std::abs(x) <= 3 && y >= -2 && y <= 9);
      ASSERT_FALSE(selection.MayContain(InstanceId{4}, position));
    }
  }
}

TEST(CellSelectionTest, KeepsACellUntilItsLastBoxIsRemoved) {
  constexpr CellBox kSmallBox{kInstance, 0, 0, 0, 0};
  constexpr CellBox kLargeBox{kInstance, 0, 0, 5, 5};
  CellSelection selection;
  for (const CellBox& box : {kSmallBox, kSmallBox, kLargeBox}) selection.AddBox(box);
  for (const CellBox& box : {kSmallBox, kLargeBox}) selection.RemoveBox(box);
  selection.RemoveUnusedCells();
  EXPECT_TRUE(selection.MayContain(kInstance, {}));
  EXPECT_FALSE(selection.MayContain(kInstance, {kCellSize, 0, 0}));
  selection.RemoveBox(kSmallBox);
  selection.RemoveUnusedCells();
  EXPECT_FALSE(selection.MayContain(kInstance, {}));
}

}  // namespace
}  // namespace localemix
