#include "bots/bot_microphone.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(BotMicrophoneTest, FrameWaitsForItsBlockAndKeepsItsCaptureTime) {
  const std::pair<Duration, Duration> max_wait_by_block[] = {
      {0us, 0us}, {10ms, 0us}, {2667us, 1333us}, {21333us, 20ms}, {1s, 980ms}};
  const FrameSchedule schedule(1, PlayerId{1});
  for (const auto& [block_duration, expected_wait] : max_wait_by_block) {
    BotMicrophone microphone(schedule, block_duration);
    Duration max_wait{};
    for (uint32_t index = 0; index < 400; index += index % 70 == 69 ? 9 : 1) {
      const uint32_t sequence = schedule.FindFirstSequence(0s) + index;
      const Duration wait =
          microphone.PrepareFrame(sequence) - schedule.GetCaptureTime(sequence + 1);
      ASSERT_GE(wait, -2us);
      max_wait = std::max(max_wait, wait);
      const Duration stamp = schedule.GetClock().ToTraceTime(microphone.TakeFrame());
      ASSERT_NEAR(stamp.count(), schedule.GetCaptureTime(sequence).count(), 5);
    }
    EXPECT_NEAR(max_wait.count(), expected_wait.count(), 100);
  }
}

}  // namespace
}  // namespace localemix
