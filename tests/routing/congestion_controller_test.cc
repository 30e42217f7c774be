#include "peer/congestion_controller.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "peer/peer_types.h"

namespace localemix {
namespace {

constexpr Duration kRoundTrip = 100ms;

// A path with a packet in each direction every 5 ms.
class CongestionControllerTest : public testing::Test {
 protected:
  CongestionControllerTest() { RunPath(1s, {kRoundTrip}); }

  // `slope` is the change of the round trip with each packet.
  void RunPath(Duration duration, CongestionController::Feedback feedback, Duration slope = {}) {
    for (const TimePoint end = now + duration; now < end; now += 5ms) {
      controller.CountPacket(voice_size);
      controller.AddFeedback(now, feedback);
      feedback.round_trip += slope;
    }
  }
  // Offers segments without limit for 1 s, and returns the admitted bytes.
  size_t MeasureSegmentRate() {
    size_t size = 0;
    for (const TimePoint end = now + 1s; now < end; now += 1ms) {
      for (; controller.GetSegmentTime() <= now; size += 100) controller.CountSegment(now, 100);
    }
    return size;
  }

  CongestionController controller;
  TimePoint now{1h};
  size_t voice_size = 0;
};

TEST_F(CongestionControllerTest, ShortQueueThatOverflowsReducesTheRate) {
  RunPath(700ms, {.round_trip = kRoundTrip + 15ms, .loss_percent = 10});
  EXPECT_EQ(controller.GetRate(), CongestionController::kMinRate);
}

TEST_F(CongestionControllerTest, RateStaysLowWhileADeepQueueGrowsAndDrains) {
  RunPath(1500ms, {kRoundTrip}, 5ms);
  EXPECT_EQ(controller.GetRate(), CongestionController::kMinRate);
  RunPath(5s, {kRoundTrip + 1500ms}, -1ms);
  EXPECT_LT(controller.GetRate(), 2 * CongestionController::kMinRate);
}

TEST_F(CongestionControllerTest, OnlyAPeerThatReadsVeryLateReducesTheRate) {
  RunPath(700ms, {.round_trip = kRoundTrip, .read_delay = 50ms});
  EXPECT_EQ(controller.GetRate(), CongestionController::kMaxRate);
  RunPath(800ms, {.round_trip = kRoundTrip, .read_delay = 250ms});
  EXPECT_EQ(controller.GetRate(), CongestionController::kMinRate);
}

TEST_F(CongestionControllerTest, RateRecoversWithinFourSeconds) {
  RunPath(1s, {.round_trip = kRoundTrip + 400ms, .loss_percent = 70});
  ASSERT_TRUE(controller.IsCongested(now));
  RunPath(4s, {kRoundTrip});
  EXPECT_EQ(controller.GetRate(), CongestionController::kMaxRate);
  EXPECT_FALSE(controller.IsCongested(now));
}

TEST_F(CongestionControllerTest, RandomLossAndJitterAreNoCongestion) {
  Random random(1);
  for (int count = 0; count < 2000; ++count) {
    RunPath(5ms, {.round_trip = kRoundTrip + Duration(random() % 40'000), .loss_percent = 30});
    ASSERT_EQ(controller.GetRate(), CongestionController::kMaxRate);
  }
}

TEST_F(CongestionControllerTest, SlowlyLongerRouteDelaysVoiceByAtMostASlot) {
  RunPath(1500ms, {kRoundTrip}, 1ms);
  EXPECT_EQ(controller.GetRate(), 400);
  EXPECT_FALSE(controller.IsCongested(now));
}

TEST_F(CongestionControllerTest, LongerRouteBecomesTheBase) {
  RunPath(15s, {kRoundTrip + 100ms});
  RunPath(1s, {.round_trip = kRoundTrip + 100ms, .loss_percent = 30});
  EXPECT_EQ(controller.GetRate(), CongestionController::kMaxRate);
}

TEST_F(CongestionControllerTest, SegmentsGetWhatVoiceLeavesButNeverNothing) {
  constexpr double kFullRate = CongestionController::kMaxRate * kMaxPeerMessageSize;
  EXPECT_NEAR(MeasureSegmentRate(), kFullRate, kFullRate / 20);
  voice_size = 1000;
  RunPath(1s, {.round_trip = kRoundTrip, .read_delay = 250ms});
  constexpr double kLowestRate = 256'000 + 200'000.0 / 8;
  EXPECT_NEAR(MeasureSegmentRate(), kLowestRate, kLowestRate / 20);
}

TEST_F(CongestionControllerTest, CongestedGatewayRefusesSegmentsBeyondItsRate) {
  RunPath(1s, {.round_trip = kRoundTrip, .read_delay = 250ms});
  int admitted_count = 0;
  for (int count = 0; count < 1000; ++count, now += 1ms)
    admitted_count += controller.AdmitForwardedSegment(now, kMaxPeerMessageSize) ? 1 : 0;
  EXPECT_NEAR(admitted_count, 1.2 * 256'000 / kMaxPeerMessageSize, 2);
}

}  // namespace
}  // namespace localemix
