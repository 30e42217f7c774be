#include "mixer/control/fitness_monitor.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(FitnessMonitorTest, SlowHostStaysUnfitWhileIdleAndRecoversWithItsSpeed) {
  FitnessMonitor monitor;
  for (int step = 0; step < 3; ++step) monitor.AddSample(0.8, 0.02, 1);
  EXPECT_TRUE(monitor.IsUnfit());
  for (int step = 0; step < 100; ++step) monitor.AddSample(0.08, 0.002, 1);
  EXPECT_TRUE(monitor.IsUnfit());
  for (int step = 0; step < 5; ++step) monitor.AddSample(0.002, 0.002, 1);
  EXPECT_TRUE(monitor.IsUnfit());
  for (int step = 0; step < 5; ++step) monitor.AddSample(0.002, 0.002, 1);
  EXPECT_FALSE(monitor.IsUnfit());
}

TEST(FitnessMonitorTest, StallLeavesAMixerFit) {
  FitnessMonitor monitor;
  for (int step = 0; step < 50; ++step) {
    monitor.AddSample(step % 5 < 2 ? 1 : 0.1, 0.1, 1);
    EXPECT_FALSE(monitor.IsUnfit());
  }
}

TEST(FitnessMonitorTest, CrowdLeavesAMixerFitAmongIdlePeers) {
  FitnessMonitor monitor;
  for (int step = 0; step < 50; ++step) monitor.AddSample(1, 0.6, 0.1);
  EXPECT_FALSE(monitor.IsUnfit());
}

TEST(FitnessMonitorTest, SlowHostIsFitAmongEquallySlowPeers) {
  FitnessMonitor monitor;
  for (int step = 0; step < 50; ++step) monitor.AddSample(1, 0.1, 9);
  EXPECT_FALSE(monitor.IsUnfit());
  EXPECT_NEAR(monitor.GetCostScale(), 10, 0.1);
}

}  // namespace
}  // namespace localemix
