#include "placement/pair_cost.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(PairCostModelTest, SpareDelayIsWorthMoreOnHostsThatStall) {
  const auto compute_cost = [](Duration overhead, Duration spare_delay) {
    const PairCostModel model({.fairness_weight = 0}, 0, overhead);
    return model.GetCost(
        static_cast<int16_t>(ToCompactDelay(kDelayBudget - overhead - spare_delay)),
        static_cast<int16_t>(ToCompactDelay(80ms)));
  };
  EXPECT_FLOAT_EQ(compute_cost(29ms, 0ms), 1);
  EXPECT_FLOAT_EQ(compute_cost(29ms, 10ms), 0);
  EXPECT_FLOAT_EQ(compute_cost(34ms, 0ms), 1);
  EXPECT_GT(compute_cost(34ms, 10ms), 0.2);
  EXPECT_FLOAT_EQ(compute_cost(34ms, 35ms), 0);
}

}  // namespace
}  // namespace localemix
