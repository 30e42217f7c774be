#include "speakers/capture_clock.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(CaptureClockTest, CorrectsAMinorityUntilItBecomesTheMajority) {
  CaptureClock clock;
  uint32_t sequence = 0;
  const auto add_vote = [&](Duration error) {
    ++sequence;
    return clock.AddVote(
        TimePoint{1h},
        {.sequence = sequence, .capture_time = TimePoint{sequence * kFrameDuration + error}});
  };
  for (int index = 0; index < 5; ++index) EXPECT_EQ(add_vote(index * 1ms), 0us);
  for (int index = 0; index < 5; ++index) EXPECT_EQ(add_vote(44ms), -40ms);
  EXPECT_EQ(add_vote(44ms), 0us);
}

TEST(CaptureClockTest, DatesNoFrameAfterItsArrival) {
  CaptureClock clock;
  for (uint32_t sequence = 0; sequence < 20; ++sequence) {
    const TimePoint send_time{sequence * kFrameDuration};
    const bool is_queued = sequence < 10;
    VoiceFrame frame{.sequence = sequence};
    frame.pose.time = send_time + (is_queued ? 200ms : 0ms);
    frame.capture_time = frame.pose.time - kFrameDuration;
    EXPECT_EQ(clock.AddVote(send_time + (is_queued ? 410ms : 10ms), frame), 0us);
  }
}

}  // namespace
}  // namespace localemix
