#include "mixing/spatial_grid.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace localemix {
namespace {

struct GridItem {
  GridHandle grid_handle;
  bool is_inserted = false;
};

// The largest extent makes distant positions share their cells in the PositionIndex.
TEST(SpatialGridTest, FindsExactlyTheItemsWithinTheRadius) {
  for (const float extent : {100.0F, 3000.0F, kMaxCoordinate}) {
    Random random(1);
    const auto draw_number = [&](float bound) {
      return bound * static_cast<float>(2 * random.DrawFraction() - 1);
    };
    SpatialGrid<GridItem> grid;
    std::vector<GridItem> items(6000);
    size_t found_count = 0;
    for (int step = 0; step < 30'000; ++step) {
      GridItem& item = items[random() % items.size()];
      const auto instance = static_cast<InstanceId>(random() % 2);
      const Vector3 position{draw_number(extent), draw_number(extent), draw_number(20)};
      if (!std::exchange(item.is_inserted, true)) {
        grid.InsertItem(item, instance, position);
      } else if (random() % 4 == 0) {
        grid.RemoveItem(item);
        item.is_inserted = false;
      } else {
        grid.MoveItem(item, instance, position);
      }
      if (step == 10'000) grid.SetCellSize(30);
      if (step % 100 != 0) continue;

      const float radius = step % 1000 == 0 ? extent : 50;
      const Vector3 center = position + Vector3{draw_number(40), draw_number(40), 0};
      std::multiset<const GridItem*> found;
      grid.VisitItems(instance, center, radius, [&](GridItem& match) { found.insert(&match); });
      found_count += found.size();
      for (const GridItem& other : items) {
        const float distance = GetLength(other.grid_handle.position - center);
        if (std::abs(distance / radius - 1) < 1e-5F) continue;
        ASSERT_EQ(found.count(&other),
                  other.is_inserted && other.grid_handle.instance == instance && distance < radius);
      }
    }
    EXPECT_GT(found_count, 10'000);
  }
}

}  // namespace
}  // namespace localemix
