#include "overload/overload_controller.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

using enum OverloadLevel;

class OverloadControllerTest : public testing::Test {
 protected:
  // Returns the highest level after one of the samples.
  OverloadLevel AddSamples(int count, LoadSample sample, Duration queue_delay = 0us) {
    sample.active_utilization = sample.utilization;
    OverloadLevel highest = kNormal;
    for (int index = 0; index < count; ++index) {
      controller.AddLoadSample(sample);
      controller.UpdateLevel(now += 100ms, queue_delay, peers);
      highest = std::max(highest, controller.GetLevel());
    }
    return highest;
  }

  OverloadController controller;
  PeerLoad peers{.mixer_count = 11, .has_room_for_all_listeners = true};
  TimePoint now{};
};

TEST_F(OverloadControllerTest, OnlyLastingUtilizationSaturates) {
  EXPECT_EQ(AddSamples(20, {0.95, 1000}), kNormal);
  EXPECT_EQ(AddSamples(5, {1, 1000}), kNormal);
  EXPECT_EQ(AddSamples(5, {1, 1000}), kSaturated);
  EXPECT_EQ(controller.GetShortage(), Shortage::kLocal);
  AddSamples(15, {0.5, 1000});
  EXPECT_EQ(controller.GetLevel(), kNormal);
}

TEST_F(OverloadControllerTest, StaysThrottledUntilTheNormalPacketRateFits) {
  EXPECT_EQ(AddSamples(20, {0.85, 1000}), kNormal);
  AddSamples(20, {1, 1000});
  AddSamples(100, {0.85, 1000});
  EXPECT_EQ(controller.GetLevel(), kThrottled);
  EXPECT_EQ(controller.GetShortage(), Shortage::kNone);
  AddSamples(10, {0.65, 1000});
  EXPECT_EQ(controller.GetLevel(), kNormal);
}

TEST_F(OverloadControllerTest, QueueOnTheNetworkLinkThrottlesAnIdleMixer) {
  controller.AddLinkQueueDelay(now, 10ms);
  EXPECT_EQ(AddSamples(1, {0.1, 100}), kNormal);
  for (int count = 0; count < 100; ++count) {
    controller.AddLinkQueueDelay(now, 50ms);
    EXPECT_EQ(AddSamples(1, {0.1, 100}), kThrottled);
  }
  AddSamples(30, {0.1, 100});
  EXPECT_EQ(controller.GetLevel(), kNormal);
}

TEST_F(OverloadControllerTest, LastingLatenessSaturatesAtALowUtilization) {
  EXPECT_EQ(AddSamples(7, {.utilization = 0.3, .late_share = 1}), kNormal);
  EXPECT_EQ(AddSamples(1, {.utilization = 0.3, .late_share = 0.2}), kSaturated);
}

TEST_F(OverloadControllerTest, TakesTheLevelOfACoreAtOnce) {
  EXPECT_EQ(AddSamples(1, {.utilization = 0.4, .core_level = kBusy}), kBusy);
  EXPECT_EQ(AddSamples(1, {.utilization = 0.4, .core_level = kSaturated}), kSaturated);
}

TEST_F(OverloadControllerTest, ListenerLimitFallsAtOnceWhileTheMixerFallsBehindAndThenRecovers) {
  AddSamples(20, {0.3, 100});
  for (int step = 0; step < 5; ++step) {
    EXPECT_EQ(AddSamples(1, {1, 100, 0.5}), kSaturated);
    EXPECT_EQ(controller.GetListenerLimit(), 45);
  }
  AddSamples(20, {0.3, 100});
  EXPECT_EQ(controller.GetListenerLimit(), UINT32_MAX);
  EXPECT_EQ(controller.GetLevel(), kNormal);
}

TEST_F(OverloadControllerTest, SmallShortageDoesNotProlongTheLimitOfALargeOne) {
  AddSamples(1, {1, 1000, 0.01});
  AddSamples(20, {1, 1000, 0.5});
  EXPECT_EQ(controller.GetListenerLimit(), 450);
}

TEST_F(OverloadControllerTest, QueueThatDrainsAfterAStallAsksForNoFailover) {
  for (Duration delay = 1500ms; delay > 0ms; delay -= 20ms)
    ASSERT_EQ(AddSamples(1, {0.9, 100}, delay), kBacklogged);
  EXPECT_EQ(AddSamples(1, {0.9, 100}), kNormal);
}

TEST_F(OverloadControllerTest, LastingQueueIsAFailureOnlyForTheClients) {
  EXPECT_EQ(AddSamples(10, {0.9, 100}, 50ms), kBacklogged);
  EXPECT_EQ(AddSamples(1, {0.9, 100}, 120ms), kFailing);
  EXPECT_EQ(controller.GetAdvertisedLevel(), kBacklogged);
}

TEST_F(OverloadControllerTest, SlowHostLeavesItsRolesOnlyIfThePeersHaveRoom) {
  const LoadSample slow_sample{0.8, 100, 1, 10};
  EXPECT_EQ(AddSamples(5, slow_sample), kDegraded);
  EXPECT_EQ(controller.GetAdvertisedLevel(), kDegraded);
  peers.has_room_for_all_listeners = false;
  EXPECT_EQ(AddSamples(5, slow_sample), kNormal);
  peers.has_room_for_all_listeners = true;
  EXPECT_EQ(AddSamples(1, {1, 100, 0.5, 10}), kFailing);
}

TEST_F(OverloadControllerTest, NoListenerIsSentAwayWhileMostMixersAreSaturated) {
  peers.saturated_count = 6;
  EXPECT_EQ(AddSamples(30, {1, 100, 0.2, 10}, 400ms), kBacklogged);
  EXPECT_EQ(controller.GetShortage(), Shortage::kClusterWide);
  peers.saturated_count = 4;
  EXPECT_EQ(AddSamples(30, {1, 100, 0.2, 10}, 400ms), kBacklogged);
  peers.saturated_count = 3;
  EXPECT_EQ(AddSamples(19, {1, 100, 0.2, 10}, 400ms), kBacklogged);
  EXPECT_EQ(AddSamples(1, {1, 100, 0.2, 10}, 400ms), kFailing);
}

TEST_F(OverloadControllerTest, OneLateSlotShedsNobody) {
  AddSamples(20, {0.6, 100});
  AddSamples(1, {1, 100, 0.5});
  AddSamples(5, {0.6, 100});
  EXPECT_FALSE(controller.AllowsShedding());
  AddSamples(3, {1, 100, 0.5});
  EXPECT_TRUE(controller.AllowsShedding());
}

TEST_F(OverloadControllerTest, IdleMixersDoNotHideAShortageOnTheLoadedOnes) {
  peers = {.mixer_count = 47, .saturated_count = 2, .saturated_listener_share = 0.2};
  AddSamples(20, {1, 100});
  EXPECT_EQ(controller.GetShortage(), Shortage::kLocal);
  peers.saturated_listener_share = 0.4;
  AddSamples(1, {1, 100});
  EXPECT_EQ(controller.GetShortage(), Shortage::kClusterWide);
}

}  // namespace
}  // namespace localemix
