#include "lease/lease_holder.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(LeaseHolderTest, EmitsUntilTheLatestGrantEndsWhateverTheOrder) {
  LeaseHolder holder;
  EXPECT_FALSE(holder.CanEmit(TimePoint{}));
  holder.ApplyGrant({1, TimePoint{2s}});
  holder.ApplyGrant({1, TimePoint{1s}});
  EXPECT_TRUE(holder.CanEmit(TimePoint{2s - 1us}));
  EXPECT_FALSE(holder.CanEmit(TimePoint{2s}));
}

TEST(LeaseHolderTest, IgnoresRenewalAfterRelease) {
  LeaseHolder holder;
  holder.ApplyGrant({2, TimePoint{1s}});
  holder.ReleaseToken();
  holder.ApplyGrant({2, TimePoint{2s}});
  holder.ApplyGrant({1, TimePoint{2s}});
  EXPECT_FALSE(holder.CanEmit(TimePoint{}));
  holder.ApplyGrant({3, TimePoint{2s}});
  EXPECT_TRUE(holder.CanEmit(TimePoint{}));
}

TEST(LeaseHolderTest, ConditionalGrantNeedsTheReleaseThatNamesItsToken) {
  LeaseHolder holder;
  holder.ApplyGrant({3, TimePoint{1s}, true});
  holder.ApplyRelease(2);
  EXPECT_FALSE(holder.IsActive());
  holder.ApplyRelease(3);
  EXPECT_TRUE(holder.CanEmit(TimePoint{}));
}

TEST(LeaseHolderTest, ReleaseMayOvertakeTheConditionalGrant) {
  LeaseHolder holder;
  holder.ApplyRelease(2);
  EXPECT_FALSE(holder.CanEmit(TimePoint{}));
  holder.ApplyGrant({2, TimePoint{1s}, true});
  EXPECT_TRUE(holder.CanEmit(TimePoint{}));
}

TEST(LeaseHolderTest, NewTokenDoesNotInheritTheOldExpiry) {
  LeaseHolder holder;
  holder.ApplyGrant({1, TimePoint{5s}});
  holder.ApplyGrant({2, TimePoint{1s}});
  EXPECT_FALSE(holder.CanEmit(TimePoint{2s}));
}

}  // namespace
}  // namespace localemix
