#include "lease/lease_grantor.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

constexpr AttachmentId kFirst{1};
constexpr AttachmentId kSecond{2};
constexpr AttachmentId kThird{3};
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

}  // namespace
}  // namespace localemix
