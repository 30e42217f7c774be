#include "mixing/capture_clock.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(CaptureClockTest, CorrectsAMinorityUntilItBecomesTheMajority) {
  CaptureClock clock;
  uint32_t sequence = 0;
  const auto add_vote = [&](Duration error) {
    ++sequence;
    return clock.AddVote(
        {.sequence = sequence, .capture_time = TimePoint{sequence * kFrameDuration + error}});
  };
  for (int index = 0; index < 5; ++index) EXPECT_EQ(add_vote(index * 1ms), 0us);
  for (int index = 0; index < 5; ++index) EXPECT_EQ(add_vote(44ms), -40ms);
  EXPECT_EQ(add_vote(44ms), 0us);
}

}  // namespace
}  // namespace localemix
