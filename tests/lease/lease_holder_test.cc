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

Grant MakeDeferredGrant() {
  Grant grant{2, TimePoint{9s}};
  grant.predecessors.push_back({NodeId{1}, ClockId{1}, TimePoint{501s}});
  return grant;
}

TEST(LeaseHolderTest, DeferredGrantWaitsForThePredecessorsExpiryAndTheDrift) {
  LeaseHolder holder;
  holder.ApplyGrant(MakeDeferredGrant());
  const auto find_stamp = [](const LeaseExpiry&) {
    return ReceivedStamp{TimePoint{500s}, TimePoint{3s}};
  };
  const TimePoint expiry = holder.ExpirePredecessors(TimePoint{4010ms}, find_stamp);
  EXPECT_EQ(expiry, TimePoint{4010ms + 1us});
  EXPECT_FALSE(holder.IsActive());
  holder.ExpirePredecessors(expiry, find_stamp);
  holder.ApplyGrant(MakeDeferredGrant());
  EXPECT_TRUE(holder.CanEmit(expiry));
}

TEST(LeaseHolderTest, WithoutAStampOnlyTheClientEndsTheDeferral) {
  LeaseHolder holder;
  holder.ApplyGrant(MakeDeferredGrant());
  holder.ExpirePredecessors(TimePoint{8s}, [](const LeaseExpiry&) { return std::nullopt; });
  EXPECT_FALSE(holder.IsActive());
  holder.ApplyGrant({2, TimePoint{9s}});
  EXPECT_TRUE(holder.CanEmit(TimePoint{8s}));
}

}  // namespace
}  // namespace localemix
