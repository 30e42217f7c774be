#include "mixing/lag_limiter.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(LagLimiterTest, LetsTheEngineCatchUpAfterAStall) {
  LagLimiter limiter;
  for (Duration time = 0ms; time <= 360ms; time += 10ms)
    EXPECT_FALSE(limiter.DecideSkip(TimePoint{time}, 180ms - time / 2, 1));
}

TEST(LagLimiterTest, KeepsTheLagShortUntilALastingShortageEnds) {
  LagLimiter limiter;
  EXPECT_FALSE(limiter.DecideSkip(TimePoint{0ms}, 20ms, 0.8));
  EXPECT_FALSE(limiter.DecideSkip(TimePoint{400ms}, 100ms, 0.8));
  EXPECT_TRUE(limiter.DecideSkip(TimePoint{700ms}, 160ms, 0.8));
  EXPECT_FALSE(limiter.DecideSkip(TimePoint{800ms}, 20ms, 1));
  EXPECT_TRUE(limiter.DecideSkip(TimePoint{950ms}, 50ms, 1));
  EXPECT_FALSE(limiter.DecideSkip(TimePoint{1s}, 0ms, 1));
  EXPECT_FALSE(limiter.DecideSkip(TimePoint{4s}, 50ms, 1));
}

}  // namespace
}  // namespace localemix
