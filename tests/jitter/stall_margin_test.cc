#include "jitter/stall_margin.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

// Adds 20,000 samples, of which one in 100 is late by `lateness`.
void AddSamples(StallMargin& margin, Duration lateness) {
  for (int index = 0; index < 20000; ++index) margin.AddSample(index % 100 == 0 ? lateness : -1ms);
}

TEST(StallMarginTest, CoversTwiceTheRecurringLatenessUntilItEnds) {
  StallMargin margin;
  AddSamples(margin, 3ms);
  EXPECT_GE(margin.GetMargin(), 5900us);
  EXPECT_LE(margin.GetMargin(), 8ms);
  AddSamples(margin, 0ms);
  EXPECT_EQ(margin.GetMargin(), 0ms);
}

TEST(StallMarginTest, IgnoresOutagesAndStaysWithinTheFullMargin) {
  StallMargin margin;
  AddSamples(margin, 100ms);
  EXPECT_EQ(margin.GetMargin(), 0ms);
  AddSamples(margin, 10ms);
  EXPECT_GE(margin.GetMargin(), 10ms);
  EXPECT_LE(margin.GetMargin(), kJitterConfig.full_margin);
}

}  // namespace
}  // namespace localemix
