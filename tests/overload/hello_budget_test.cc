#include "overload/hello_budget.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(HelloBudgetTest, JoinsDoNotDisplaceFailovers) {
  HelloBudget budget(1ms);
  int join_count = 0;
  int failover_count = 0;
  for (TimePoint now{}; now < TimePoint{1s}; now += 1ms) {
    for (int index = 0; index < 50; ++index)
      join_count += budget.AdmitHello(now, now - 50ms, HelloKind::kAttach) ? 1 : 0;
    failover_count += budget.AdmitHello(now, now - 50ms, HelloKind::kFailover) ? 1 : 0;
  }
  EXPECT_NEAR(join_count, 1400, 1);
  EXPECT_EQ(failover_count, 1000);
}

}  // namespace
}  // namespace localemix
