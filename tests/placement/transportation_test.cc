#include "placement/transportation.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

// Takes one item out of the counts of `soft_limits`, and returns its price.
double TakeSlot(SoftLimits& soft_limits, size_t site) {
  return --soft_limits.counts[site] < 0 ? soft_limits.excess_price : 0;
}

double FindMinimumByEnumeration(const SiteCosts& costs, size_t item, std::vector<int>& free_slots,
                                SoftLimits& soft_limits) {
  if (item == costs.GetItemCount()) return 0;
  double minimum = std::numeric_limits<double>::infinity();
  for (size_t site = 0; site < free_slots.size(); ++site) {
    if (free_slots[site] == 0) continue;
    --free_slots[site];
    const double cost = costs[item][site] + TakeSlot(soft_limits, site);
    minimum = std::min(minimum,
                       cost + FindMinimumByEnumeration(costs, item + 1, free_slots, soft_limits));
    ++soft_limits.counts[site];
    ++free_slots[site];
  }
  return minimum;
}

TEST(TransportationTest, MatchesExhaustiveSearch) {
  constexpr size_t kItemCount = 8;
  Random random(1);
  for (int instance = 0; instance < 400; ++instance) {
    std::vector<int> limits(4);
    for (size_t slot = 0; slot < kItemCount + instance % 5; ++slot)
      ++limits[random() % limits.size()];
    SiteCosts costs(kItemCount, limits.size());
    for (size_t item = 0; item < kItemCount; ++item) {
      for (float& cost : costs[item]) cost = static_cast<float>(random() % 20);
    }
    SoftLimits soft_limits{std::vector<int>(limits.size()), static_cast<float>(random() % 10)};
    for (int& count : soft_limits.counts) count = static_cast<int>(random() % 4);
    const double expected = FindMinimumByEnumeration(costs, 0, limits, soft_limits);

    const std::vector<SiteIndex> sites = SolveTransportation(costs, limits, soft_limits);
    double total = 0;
    for (size_t item = 0; item < kItemCount; ++item) {
      total += costs[item][sites[item]] + TakeSlot(soft_limits, sites[item]);
      EXPECT_GE(--limits[sites[item]], 0);
    }
    EXPECT_EQ(total, expected) << "instance " << instance;
  }
}

}  // namespace
}  // namespace localemix
