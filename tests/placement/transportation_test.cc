#include "placement/transportation.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

double FindMinimumByEnumeration(const SiteCosts& costs, size_t item, std::vector<int>& free_slots) {
  if (item == costs.GetItemCount()) return 0;
  double minimum = std::numeric_limits<double>::infinity();
  for (size_t site = 0; site < free_slots.size(); ++site) {
    if (free_slots[site] == 0) continue;
    --free_slots[site];
    minimum = std::min(minimum,
                       costs[item][site] + FindMinimumByEnumeration(costs, item + 1, free_slots));
    ++free_slots[site];
  }
  return minimum;
}

TEST(TransportationTest, MatchesExhaustiveSearchFromAnyPrices) {
  constexpr size_t kItemCount = 8;
  Random random(1);
  WorkerPool workers;
  for (int instance = 0; instance < 800; ++instance) {
    std::vector<int> limits(4);
    for (size_t slot = 0; slot < kItemCount + instance % 5; ++slot)
      ++limits[random() % limits.size()];
    SiteCosts costs(kItemCount, limits.size());
    for (size_t item = 0; item < kItemCount; ++item) {
      for (float& cost : costs[item]) cost = static_cast<float>(random() % 20);
    }
    const double expected = FindMinimumByEnumeration(costs, 0, limits);
    SitePrices prices{};
    for (double& price : prices) price = instance % 2 * static_cast<double>(random() % 20);

    const std::vector<SiteIndex> sites = SolveTransportation(costs, limits, workers, prices);
    double total = 0;
    for (size_t item = 0; item < kItemCount; ++item) {
      total += costs[item][sites[item]];
      EXPECT_GE(--limits[sites[item]], 0);
    }
    EXPECT_EQ(total, expected) << "instance " << instance;
    for (size_t site = 0; site < limits.size(); ++site) EXPECT_EQ(limits[site] * prices[site], 0);
  }
}

}  // namespace
}  // namespace localemix
