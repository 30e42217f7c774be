#include "overload/lateness_monitor.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(LatenessMonitorTest, CountsOnlyTheDelayBeyondTheMargin) {
  LatenessMonitor monitor;
  const TimePoint start{1000s};
  monitor.StartPoll(start);
  EXPECT_EQ(monitor.TakeLateShare(start), 0);
  for (const auto& [due_time, poll_time] : {std::pair(10ms, 19ms), {20ms, 55ms}, {90ms, 60ms}}) {
    monitor.FinishPoll(start + due_time);
    monitor.StartPoll(start + poll_time);
  }
  EXPECT_NEAR(monitor.TakeLateShare(start + 100ms), 0.25, 1e-6);
  EXPECT_EQ(monitor.TakeLateShare(start + 200ms), 0);
}

}  // namespace
}  // namespace localemix
