#include "mixer/delay_surplus.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

SiteDelays MakeDelays(Duration delay) {
  SiteDelays delays;
  delays.SetDelay(SiteId{}, ToCompactDelay(delay));
  return delays;
}

TEST(DelaySurplusTest, CorrectsOnlyClientsThatMayLackASampleFromBeforeTheSlowdown) {
  const TimePoint start{100s};
  DelaySurplus surplus;
  surplus.AddSample(start, MakeDelays(50ms), MakeDelays(50ms));
  for (Duration time = 10s; time <= 35s; time += 1s)
    surplus.AddSample(start + time, MakeDelays(50ms), MakeDelays(90ms));
  const auto estimate_delay = [&](Duration time, Duration client_start) {
    return FromCompactDelay(
        surplus.SubtractFrom(start + time, start + client_start, MakeDelays(100ms))
            .GetDelay(SiteId{}));
  };
  EXPECT_EQ(estimate_delay(20s, 0s), 100ms);
  EXPECT_EQ(estimate_delay(20s, 9s), 60ms);
  EXPECT_EQ(estimate_delay(35s, 0s), 60ms);
}

}  // namespace
}  // namespace localemix
