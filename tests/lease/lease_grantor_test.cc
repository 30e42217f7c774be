#include "lease/lease_grantor.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

constexpr Grantee kFirst{AttachmentId{1}, NodeId{1}, ClockId{1}};
constexpr Grantee kSecond{AttachmentId{2}, NodeId{2}, ClockId{2}};
constexpr Grantee kThird{AttachmentId{3}, NodeId{3}, ClockId{3}};
constexpr TimePoint kNow{10s};
constexpr ReceivedStamp kStamp{TimePoint{500s}, kNow};

TEST(LeaseGrantorTest, StartingClientWaitsOutThePreviousStart) {
  EXPECT_GT(LeaseGrantor(kNow).GetEarliestGrantTime(kFirst), kNow + kMaxLeaseDuration);
}

TEST(LeaseGrantorTest, TokenExpiresAtTheMaximumOverItsGrants) {
  LeaseGrantor grantor(TimePoint{});
  const uint32_t token = grantor.IssueUnconditionalToken(kNow, kFirst);
  EXPECT_EQ(grantor.RenewToken(kNow, token, kStamp, 500ms)->not_after, kStamp.stamp + 500ms);
  grantor.RenewToken(kNow, token, kStamp, 100ms);
  EXPECT_EQ(grantor.GetEarliestGrantTime(kSecond), kNow + AddMaxDrift(500ms));
  EXPECT_LE(grantor.GetEarliestGrantTime(kFirst), kNow);
}

TEST(LeaseGrantorTest, NoGrantOutlastsTheWaitOfTheNextStart) {
  LeaseGrantor grantor(TimePoint{});
  const TimePoint now = kNow + 2s;
  grantor.RenewToken(now, grantor.IssueUnconditionalToken(now, kFirst), kStamp, 1h);
  EXPECT_LE(grantor.GetEarliestGrantTime(kSecond), LeaseGrantor(now).GetEarliestGrantTime(kSecond));
}

TEST(LeaseGrantorTest, ExtendedLeaseOutlastsTheRoundTripAndEndsWithinTheEvictionDelay) {
  for (Duration round_trip{}; round_trip <= 2s; round_trip += 50ms) {
    LeaseGrantor grantor(TimePoint{});
    grantor.SetNearestRoundTrip(round_trip);
    const uint32_t token = grantor.IssueUnconditionalToken(kNow, kFirst);
    const Duration duration = grantor.RenewToken(kNow, token, kStamp, 1h)->not_after - kStamp.stamp;
    EXPECT_GE(duration, std::min<Duration>(round_trip, 800ms) + 300ms);
    EXPECT_EQ(grantor.GetEarliestGrantTime(kSecond), kNow + AddMaxDrift(duration));
    // The worst case is a downlink without delay.
    const LeaseGrantor next_start(kNow);
    EXPECT_LE(kNow + AddMaxDrift(duration),
              round_trip <= 400ms ? next_start.GetFirstGrantTime() : kNow + kMaxEvictionDelay);
  }
}

TEST(LeaseGrantorTest, WaitsOutAnAbandonedConditionalGrantButNotAReleasedOne) {
  LeaseGrantor grantor(TimePoint{});
  const uint32_t token = grantor.IssueUnconditionalToken(kNow, kFirst);
  grantor.RenewToken(kNow, token, kStamp, 800ms);
  grantor.RenewToken(kNow, grantor.IssueConditionalToken(kSecond), kStamp, 300ms);
  grantor.MarkReleased(token);
  EXPECT_EQ(grantor.GetEarliestGrantTime(kThird), kNow + AddMaxDrift(300ms));
  EXPECT_LE(grantor.GetEarliestGrantTime(kSecond), kNow);
}

TEST(LeaseGrantorTest, NeverRenewsBelowAnUnconditionalTokenAndStillWaitsItOut) {
  LeaseGrantor grantor(TimePoint{});
  const uint32_t token = grantor.IssueUnconditionalToken(kNow, kFirst);
  grantor.RenewToken(kNow, token, kStamp, 700ms);
  grantor.IssueUnconditionalToken(kNow, kFirst);
  EXPECT_FALSE(grantor.RenewToken(kNow, token, kStamp, 800ms));
  EXPECT_EQ(grantor.GetEarliestGrantTime(kSecond), kNow + AddMaxDrift(700ms));
}

TEST(LeaseGrantorTest, DeferredGrantListsEachOtherLeaseUntilItHasExpired) {
  LeaseGrantor grantor(TimePoint{});
  grantor.RenewToken(kNow, grantor.IssueUnconditionalToken(kNow, kFirst), kStamp, 700ms);
  grantor.RenewToken(kNow, grantor.IssueConditionalToken(kSecond), kStamp, 300ms);
  const uint32_t token = grantor.IssueUnconditionalToken(kNow, kThird);
  const auto list_predecessors = [&](Duration delay) {
    const Grant grant = *grantor.RenewToken(kNow + delay, token, kStamp, 1s);
    return std::vector(grant.predecessors.begin(), grant.predecessors.end());
  };
  const LeaseExpiry first{kFirst.mixer_id, kFirst.clock_id, kStamp.stamp + 700ms};
  const LeaseExpiry second{kSecond.mixer_id, kSecond.clock_id, kStamp.stamp + 300ms};
  EXPECT_EQ(list_predecessors(0ms), (std::vector{first, second}));
  EXPECT_EQ(list_predecessors(700ms), std::vector{first});
  EXPECT_TRUE(list_predecessors(AddMaxDrift(700ms)).empty());
}

TEST(LeaseGrantorTest, DeferredGrantWaitsUntilItsPredecessorsFit) {
  LeaseGrantor grantor(TimePoint{});
  grantor.RenewToken(kNow, grantor.IssueUnconditionalToken(kNow, kFirst), kStamp, 100ms);
  for (size_t index = 0; index < kMaxPredecessors; ++index)
    grantor.RenewToken(kNow, grantor.IssueConditionalToken(kSecond), kStamp, 700ms);
  EXPECT_EQ(grantor.GetEarliestDeferredGrantTime(kThird), kNow + AddMaxDrift(100ms));
}

}  // namespace
}  // namespace localemix
