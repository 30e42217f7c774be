#include "mixing/lag_limiter.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(LagLimiterTest, LetsTheEngineCatchUpAfterAStall) {
  LagLimiter limiter;
  for (Duration time = 0ms; time <= 360ms; time += 10ms)
    EXPECT_EQ(limiter.DecideSkip(TimePoint{time}, 180ms - time / 2, 1, {}), 0us);
}

TEST(LagLimiterTest, KeepsTheLagShortUntilALastingShortageEnds) {
  LagLimiter limiter;
  EXPECT_EQ(limiter.DecideSkip(TimePoint{0ms}, 20ms, 0.8, {}), 0us);
  EXPECT_EQ(limiter.DecideSkip(TimePoint{400ms}, 100ms, 0.8, {}), 0us);
  EXPECT_EQ(limiter.DecideSkip(TimePoint{700ms}, 160ms, 0.8, {}), 160ms);
  EXPECT_EQ(limiter.DecideSkip(TimePoint{800ms}, 20ms, 1, {}), 0us);
  EXPECT_EQ(limiter.DecideSkip(TimePoint{950ms}, 50ms, 1, {}), 50ms);
  EXPECT_EQ(limiter.DecideSkip(TimePoint{1s}, 0ms, 1, {}), 0us);
  EXPECT_EQ(limiter.DecideSkip(TimePoint{4s}, 50ms, 1, {}), 0us);
}

TEST(LagLimiterTest, SkipsOnlyTwoFramesOfACheerAtTheLongestLag) {
  constexpr LoadLimits kLimits{.voice_limit = kProtectedVoiceCount};
  LagLimiter limiter;
  EXPECT_EQ(limiter.DecideSkip(TimePoint{0s}, 50ms, 0.8, kLimits), 0us);
  EXPECT_EQ(limiter.DecideSkip(TimePoint{600ms}, 170ms, 0.8, kLimits), 0us);
  EXPECT_EQ(limiter.DecideSkip(TimePoint{700ms}, 190ms, 0.8, kLimits), 2 * kFrameDuration);
  EXPECT_EQ(limiter.DecideSkip(TimePoint{750ms}, 160ms, 0.8, kLimits), 0us);
}

}  // namespace
}  // namespace localemix
