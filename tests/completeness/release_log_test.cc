#include "completeness/release_log.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "protocol/media.h"

namespace localemix {
namespace {

TEST(ReleaseLogTest, BoundsEachReleaseTimeAcrossLossesStallsAndWrapAround) {
  Random random(1);
  ReleaseLog log;
  std::map<uint32_t, std::optional<TimePoint>> expected_times;
  TimePoint time{};
  for (uint32_t index = 0; index < 2000; ++index) {
    const uint32_t sequence = UINT32_MAX - 1000 + index;
    const Duration lateness{random() % (random() % 16 == 0 ? 70'000 : 3000)};
    time = std::max(time, TimePoint{index * kFrameDuration + lateness});
    if (random() % 32 == 0) {
      expected_times[sequence] = std::nullopt;
      continue;
    }
    expected_times[sequence] = time;
    log.AddFrame(time, sequence, kDistantPast);
    ASSERT_EQ(log.GetNewestSequence(), sequence);
    ASSERT_GE(log.GetLastTime(), time);
  }
  for (const auto& [sequence, expected_time] : expected_times) {
    const std::optional<TimePoint> release_time = log.FindReleaseTime(sequence);
    ASSERT_EQ(release_time.has_value(), expected_time.has_value()) << sequence;
    if (!release_time) continue;
    EXPECT_GE(*release_time, *expected_time) << sequence;
    EXPECT_LE(*release_time, *expected_time + ReleaseLog::kTolerance) << sequence;
  }
}

TEST(ReleaseLogTest, KeepsAnOvertakenFrameAndForgetsOldOnes) {
  ReleaseLog log;
  log.AddFrame(TimePoint{1s}, 8, kDistantPast);
  log.AddFrame(TimePoint{2s}, 7, kDistantPast);
  EXPECT_EQ(log.GetNewestSequence(), 8);
  log.AddFrame(TimePoint{3s}, 100, TimePoint{1500ms});
  EXPECT_EQ(log.FindReleaseTime(8), std::nullopt);
  EXPECT_EQ(log.FindReleaseTime(7), TimePoint{2s});
}

}  // namespace
}  // namespace localemix
