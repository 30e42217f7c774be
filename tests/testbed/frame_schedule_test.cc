#include "workload/frame_schedule.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(FrameScheduleTest, FindsTheFirstFrameAtEveryBoundaryAndAcrossTheWrap) {
  bool has_wrapped = false;
  for (uint64_t player = 1; player <= 50; ++player) {
    const FrameSchedule schedule(1, PlayerId{player});
    const uint32_t first = schedule.FindFirstSequence(0s);
    for (uint32_t sequence = first; sequence != first + 1000; ++sequence) {
      const Duration time = schedule.GetCaptureTime(sequence);
      ASSERT_EQ(schedule.FindFirstSequence(time), sequence);
      ASSERT_EQ(schedule.FindFirstSequence(time + 1us), sequence + 1);
      has_wrapped = has_wrapped || sequence < first;
    }
    const Duration elapsed = schedule.GetCaptureTime(first + 1000) - schedule.GetCaptureTime(first);
    EXPECT_NEAR(ToMilliseconds(elapsed), 20000, 20000 * DriftingClock::kMaxDrift + 0.01);
  }
  EXPECT_TRUE(has_wrapped);
}

}  // namespace
}  // namespace localemix
