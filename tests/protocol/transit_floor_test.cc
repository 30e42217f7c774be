#include "protocol/transit_floor.h"

#include <gtest/gtest.h>

#include "protocol/clock_sync.h"

namespace localemix {
namespace {

class TransitFloorTest : public testing::Test {
 protected:
  TransitFloorTest() { ReceivePackets(20ms, 2s); }

  // Of each `distance` packets, one arrives.
  void ReceivePackets(Duration transit, Duration duration, int distance = 1,
                      Duration interval = 20ms) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += interval * distance) {
      floor_.CountPacket(distance);
      floor_.AddSample(now_, transit);
    }
  }

  TransitFloor floor_;
  TimePoint now_{};
};

TEST_F(TransitFloorTest, FollowsALongerRouteWithinTwoSeconds) {
  ReceivePackets(420ms, 1s);
  EXPECT_EQ(floor_.GetFloor(), 20ms);
  ReceivePackets(420ms, 1s);
  EXPECT_EQ(floor_.GetFloor(), 420ms);
}

TEST_F(TransitFloorTest, FullQueueIsNoRouteUntilItsTimeout) {
  ReceivePackets(420ms, 15s, /*distance=*/2);
  EXPECT_EQ(floor_.GetFloor(), 20ms);
  ReceivePackets(420ms, 10s, /*distance=*/2);
  EXPECT_EQ(floor_.GetFloor(), 420ms);
}

TEST_F(TransitFloorTest, FewPacketsWithoutLossAreNoEvidence) {
  ReceivePackets(420ms, 6s, /*distance=*/1, /*interval=*/1s);
  EXPECT_EQ(floor_.GetFloor(), 20ms);
}

TEST(SendTimeTest, LinkThatOpensBehindAQueueDatesNoPacketTooLate) {
  // Both clocks are equal, and each direction of the route takes 20 ms.
  const TimePoint stamp{10s};
  for (const Duration queue : {0ms, 400ms}) {
    ClockSync clock;
    clock.ReceiveTiming(stamp + 20ms + queue, {stamp, stamp - 20ms - (400ms - queue), 0us});
    clock.AssumeRoute(40ms);
    EXPECT_EQ(clock.GetSendTime(stamp), stamp - (400ms - queue));
  }
}

}  // namespace
}  // namespace localemix
