#include "server/read_interval_policy.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(ReadIntervalPolicyTest, ReadsTwiceInASlotUntilForwardingHasStoppedForAMinute) {
  ReadIntervalPolicy policy;
  EXPECT_EQ(policy.ChooseInterval(TimePoint{1s}, 0, 1), kSlotDuration);
  EXPECT_EQ(policy.ChooseInterval(TimePoint{2s}, 1, 1), kSlotDuration / 2);
  EXPECT_EQ(policy.ChooseInterval(TimePoint{61s}, 1, 1), kSlotDuration / 2);
  EXPECT_EQ(policy.ChooseInterval(TimePoint{63s}, 1, 1), kSlotDuration);
}

TEST(ReadIntervalPolicyTest, ReadsTwiceInASlotWhileSeveralCoresAreActive) {
  ReadIntervalPolicy policy;
  EXPECT_EQ(policy.ChooseInterval(TimePoint{1s}, 0, 2), kSlotDuration / 2);
  EXPECT_EQ(policy.ChooseInterval(TimePoint{2s}, 0, 1), kSlotDuration);
}

}  // namespace
}  // namespace localemix
