#include "sdk/capture_timeline.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(CaptureTimelineTest, BurstsOfCallsWaitNoLongerThanOneBlockOfTheirLength) {
  for (const Duration burst_duration : {300ms, 500ms, 600ms, 800ms, 1000ms}) {
    CaptureTimeline timeline;
    Duration max_age{};
    for (int burst_index = 1; burst_index < 100; ++burst_index) {
      for (int call_index = 0; call_index < burst_duration / kFrameDuration; ++call_index) {
        timeline.AddBlock(TimePoint{burst_index * burst_duration}, kFrameSamples);
        if (const auto frame = timeline.TakeFrame())
          max_age = std::max(max_age, frame->send_time - frame->capture_time);
      }
    }
    EXPECT_LE(ToMilliseconds(max_age), ToMilliseconds(burst_duration + 10ms));
  }
}

}  // namespace
}  // namespace localemix
