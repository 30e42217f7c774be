#include "sdk/capture_bounds.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

// The true origin starts at TimePoint{}.
struct CaptureBoundsTest : testing::Test {
  CaptureBoundsTest() { PushBlocks(100, 10ms); }

  // Each block lasts 10 ms.
  void PushBlocks(int count, Duration interval) {
    for (; count > 0; --count)
      bounds.AddBlock(now += interval, device_time += 10ms, interval > 130ms);
  }

  CaptureBounds bounds;
  TimePoint now{};
  Duration device_time{};
};

TEST_F(CaptureBoundsTest, HoldWhileBacklogDrainsOverSeveralGameFrames) {
  now += 1s;
  for (PushBlocks(1, 200ms); now > TimePoint{device_time + 100ms}; PushBlocks(1, 50ms)) {
    PushBlocks(9, 0ms);
    ASSERT_EQ(bounds.GetEarliestOrigin(), TimePoint{});
  }
}

TEST_F(CaptureBoundsTest, AreExactAgain100MillisecondsAfterPause) {
  PushBlocks(1, 1010ms);
  EXPECT_EQ(bounds.GetEarliestOrigin(), TimePoint{});
  EXPECT_EQ(bounds.GetLatestOrigin(), TimePoint{1s});
  PushBlocks(10, 10ms);
  EXPECT_EQ(bounds.GetEarliestOrigin(), TimePoint{1s});
}

TEST_F(CaptureBoundsTest, FollowDriftOfOnePercentAfterPause) {
  for (const Duration interval : {9900us, 10100us}) {
    PushBlocks(1, 1s);
    PushBlocks(50, interval);
    EXPECT_LT(bounds.GetLatestOrigin() - bounds.GetEarliestOrigin(), 3ms);
  }
}

}  // namespace
}  // namespace localemix
