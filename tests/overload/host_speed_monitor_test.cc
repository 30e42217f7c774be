#include "overload/host_speed_monitor.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(HostSpeedMonitorTest, SlowHostStaysSlowWhileIdleAndRecoversWithItsSpeed) {
  HostSpeedMonitor monitor;
  for (int step = 0; step < 3; ++step) monitor.AddSample(0.8, 0.02, 1);
  EXPECT_TRUE(monitor.IsSlow());
  for (int step = 0; step < 100; ++step) monitor.AddSample(0.08, 0.002, 1);
  EXPECT_TRUE(monitor.IsSlow());
  for (int step = 0; step < 5; ++step) monitor.AddSample(0.002, 0.002, 1);
  EXPECT_TRUE(monitor.IsSlow());
  for (int step = 0; step < 5; ++step) monitor.AddSample(0.002, 0.002, 1);
  EXPECT_FALSE(monitor.IsSlow());
}

TEST(HostSpeedMonitorTest, StallIsNoSlowHost) {
  HostSpeedMonitor monitor;
  for (int step = 0; step < 50; ++step) {
    monitor.AddSample(step % 5 < 2 ? 1 : 0.1, 0.1, 1);
    EXPECT_FALSE(monitor.IsSlow());
  }
}

TEST(HostSpeedMonitorTest, CrowdAmongIdlePeersIsNoSlowHost) {
  HostSpeedMonitor monitor;
  for (int step = 0; step < 50; ++step) monitor.AddSample(1, 0.6, 0.1);
  EXPECT_FALSE(monitor.IsSlow());
}

TEST(HostSpeedMonitorTest, HostIsNotSlowAmongEquallySlowPeers) {
  HostSpeedMonitor monitor;
  for (int step = 0; step < 50; ++step) monitor.AddSample(1, 0.1, 9);
  EXPECT_FALSE(monitor.IsSlow());
  EXPECT_NEAR(monitor.GetCostScale(), 10, 0.1);
}

}  // namespace
}  // namespace localemix
