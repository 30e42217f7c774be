#include "protocol/transit_floor.h"

#include <gtest/gtest.h>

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

TEST_F(TransitFloorTest, QueueThatStaysFullAfterItsLossesIsNoRoute) {
  ReceivePackets(420ms, 1s, /*distance=*/2);
  ReceivePackets(420ms, 10s);
  EXPECT_EQ(floor_.GetFloor(), 20ms);
}

TEST_F(TransitFloorTest, OutageBeforeALongerRouteIsNoQueue) {
  ReceivePackets(420ms, 1s, /*distance=*/50);
  ReceivePackets(420ms, 2s);
  EXPECT_EQ(floor_.GetFloor(), 420ms);
}

TEST_F(TransitFloorTest, SharedQueueIsNoRouteWhileItIsReported) {
  for (int index = 0; index < 50; ++index) {
    floor_.ReportSharedQueue();
    ReceivePackets(420ms, 100ms);
  }
  EXPECT_EQ(floor_.GetFloor(), 20ms);
  ReceivePackets(420ms, 2s);
  EXPECT_EQ(floor_.GetFloor(), 420ms);
}

TEST_F(TransitFloorTest, FewPacketsWithoutLossAreNoEvidence) {
  ReceivePackets(420ms, 6s, /*distance=*/1, /*interval=*/1s);
  EXPECT_EQ(floor_.GetFloor(), 20ms);
}

}  // namespace
}  // namespace localemix
