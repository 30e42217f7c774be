#include "protocol/clock_sync.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace localemix {
namespace {

struct ClockSyncTest : ::testing::Test {
  // The remote clock is an hour ahead and 100 ppm fast.
  static TimePoint ToRemoteTime(TimePoint time) {
    return time + 1h + time.time_since_epoch() / 10000;
  }

  void ExchangePackets(Duration forward_delay, Duration return_delay) {
    remote.ReceiveTiming(ToRemoteTime(now + forward_delay), local.MakeTiming(now));
    const TimePoint reply_time = now + forward_delay + 3ms;
    now = reply_time + return_delay;
    local.ReceiveTiming(now, remote.MakeTiming(ToRemoteTime(reply_time)));
  }

  Duration GetOffsetError() const { return abs(local.ToLocalTime(ToRemoteTime(now)) - now); }

  TimePoint now{};
  ClockSync local;
  ClockSync remote;
};

TEST_F(ClockSyncTest, SynchronizesAfterOneRoundTripAndExcludesHoldTime) {
  ExchangePackets(10ms, 10ms);
  EXPECT_FALSE(remote.IsSynchronized());
  ASSERT_TRUE(local.IsSynchronized());
  EXPECT_EQ(local.GetRoundTrip(), 20ms);
  EXPECT_LT(GetOffsetError(), 5us);
}

TEST_F(ClockSyncTest, TracksDriftUnderJitter) {
  Random random(1);
  const auto draw_delay = [&] { return FromMilliseconds(5 + 10 * random.DrawFraction()); };
  while (now < TimePoint{120s}) {
    const Duration forward_delay = draw_delay();
    ExchangePackets(forward_delay, draw_delay());
    if (now < TimePoint{2s}) continue;
    ASSERT_LT(GetOffsetError(), 2500us);
  }
  EXPECT_NEAR(ToMilliseconds(local.GetJitter()), 8, 3);
}

TEST_F(ClockSyncTest, IntervalContainsTheTrueTimeAndNarrowsOnceSettled) {
  const auto convert_now = [&] {
    const TimeInterval interval = local.ToLocalInterval({ToRemoteTime(now), ToRemoteTime(now)});
    EXPECT_TRUE(interval.Overlaps({now, now}));
    return interval.end - interval.start;
  };
  ExchangePackets(10ms, 190ms);
  EXPECT_GT(convert_now(), 199ms);
  for (int count = 0; count < 30; ++count) ExchangePackets(80ms, 120ms);
  EXPECT_LT(convert_now(), 100ms);
}

TEST_F(ClockSyncTest, FollowsIncreasedRoundTrip) {
  ExchangePackets(5ms, 5ms);
  while (now < TimePoint{2500ms}) ExchangePackets(30ms, 30ms);
  EXPECT_NEAR(ToMilliseconds(local.GetRoundTrip()), 60,
              0.2);  // The clocks drift during the window.
}

TEST_F(ClockSyncTest, DiscardsAFirstExchangeThatStraddlesARouteChange) {
  ExchangePackets(10ms, 100ms);
  ExchangePackets(100ms, 100ms);
  ExchangePackets(100ms, 100ms);
  EXPECT_LT(GetOffsetError(), 1ms);
}

TEST_F(ClockSyncTest, IsNotSettledWhileACorrectionAwaitsConfirmation) {
  for (int count = 0; count < 3; ++count) ExchangePackets(65ms, 155ms);
  ExchangePackets(65ms, 65ms);
  ASSERT_GT(GetOffsetError(), 40ms);
  EXPECT_FALSE(local.IsSettled(now));
  for (int count = 0; count < 5; ++count) ExchangePackets(65ms, 65ms);
  EXPECT_LT(GetOffsetError(), 1ms);
  EXPECT_TRUE(local.IsSettled(now));
}

TEST_F(ClockSyncTest, DiscardsASecondExchangeThatStraddlesARouteChange) {
  ExchangePackets(20ms, 20ms);
  ExchangePackets(20ms, 65ms);
  for (int count = 0; count < 4; ++count) ExchangePackets(65ms, 65ms);
  EXPECT_LT(GetOffsetError(), 1ms);
}

TEST_F(ClockSyncTest, KeepsAConfirmedOffsetAcrossARouteChange) {
  ExchangePackets(100ms, 100ms);
  ExchangePackets(100ms, 100ms);
  ExchangePackets(100ms, 10ms);
  EXPECT_LT(GetOffsetError(), 1ms);
}

TEST_F(ClockSyncTest, KeepsAConfirmedOffsetAcrossASmallRouteChange) {
  for (int count = 0; count < 3; ++count) ExchangePackets(50ms, 50ms);
  ExchangePackets(50ms, 20ms);
  EXPECT_LT(GetOffsetError(), 1ms);
}

TEST_F(ClockSyncTest, KeepsAnEarlyOffsetWhenTheRouteBecomesSlowerAndAsymmetric) {
  for (int count = 0; count < 3; ++count) ExchangePackets(5ms, 5ms);
  while (now < TimePoint{900ms}) ExchangePackets(55ms, 25ms);
  EXPECT_LT(GetOffsetError(), 2ms);
}

TEST_F(ClockSyncTest, FollowsASlowerRouteInHalfASecondButIgnoresAStall) {
  while (now < TimePoint{3s}) ExchangePackets(5ms, 5ms);
  while (now < TimePoint{3300ms}) ExchangePackets(30ms, 30ms);
  EXPECT_NEAR(ToMilliseconds(local.GetRoundTrip()), 10, 0.2);
  while (now < TimePoint{3550ms}) ExchangePackets(30ms, 30ms);
  EXPECT_NEAR(ToMilliseconds(local.GetRoundTrip()), 60, 0.2);
  EXPECT_LT(GetOffsetError(), 200us);
}

TEST_F(ClockSyncTest, OnlySlewsWhenAConvergedLinkBecomesSlowerInOneDirection) {
  while (now < TimePoint{3s}) ExchangePackets(10ms, 10ms);
  while (now < TimePoint{5500ms}) ExchangePackets(50ms, 10ms);
  EXPECT_LT(GetOffsetError(), 6ms);
}

TEST_F(ClockSyncTest, IgnoresEchoOfFutureStamp) {
  local.ReceiveTiming(now, {.stamp = now, .echoed_stamp = now + 1s, .hold_time = 0us});
  EXPECT_FALSE(local.IsSynchronized());
  EXPECT_EQ(local.GetNewestEcho(), kDistantPast);
}

TEST_F(ClockSyncTest, ReorderedPacketLeavesNewestStampUnchanged) {
  local.ReceiveTiming(TimePoint{1s}, {.stamp = TimePoint{20ms}});
  local.ReceiveTiming(TimePoint{2s}, {.stamp = TimePoint{10ms}});
  EXPECT_EQ(local.GetNewestStamp(), TimePoint{20ms});
  EXPECT_EQ(local.GetNewestArrival(), TimePoint{1s});
}

}  // namespace
}  // namespace localemix
