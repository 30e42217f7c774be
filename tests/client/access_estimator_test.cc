#include "client/link/access_estimator.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(AccessEstimatorTest, KeepsARecurringStallAndIgnoresASingleOne) {
  AccessEstimator recurring;
  AccessEstimator single;
  for (Duration time{}; time < 10s; time += 20ms) {
    recurring.AddRoundTripExcess(TimePoint{time}, time % 500ms == 0us ? 80ms : 2ms);
    single.AddRoundTripExcess(TimePoint{time}, time > 8800ms && time < 9200ms ? 200ms : 2ms);
  }
  EXPECT_EQ(recurring.GetJitterBound(), 80ms);
  EXPECT_EQ(single.GetJitterBound(), 2ms);
}

TEST(AccessEstimatorTest, AllowsForLossButNotForReordering) {
  AccessEstimator lossy;
  AccessEstimator reordered;
  for (int index = 0; index < 3000; ++index) {
    lossy.AddPacket(index % 16 == 0 ? 1 : 0);
    reordered.AddPacket(index % 16 == 0 ? 1 : index % 16 == 1 ? -2 : 0);
  }
  EXPECT_NEAR(lossy.GetLossRate(), 0.06, 0.005);
  EXPECT_GT(lossy.GetLossAllowance(), 120ms);
  EXPECT_EQ(reordered.GetLossAllowance(), 0ms);
}

}  // namespace
}  // namespace localemix
