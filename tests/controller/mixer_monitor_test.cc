#include "controller/mixer_monitor.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(MixerMonitorTest, OnlyANewOrUnstableMixerHasAProbation) {
  LocaleMap map;
  ASSERT_TRUE(map.ApplyDelta(map.MakeDelta({.members = {.upserted = {{.id = NodeId{1}}}}})));
  MixerMonitor monitor;
  TimePoint now{};
  const auto is_available_after = [&](Duration uptime) {
    now += 2 * MixerMonitor::kSilenceTimeout;
    for (const TimePoint end = now + uptime; now < end; now += 100ms)
      monitor.RecordReport(now, NodeId{1}, {});
    return monitor.ListMixers(now, map).at(0).is_available;
  };
  EXPECT_FALSE(is_available_after(500ms));
  EXPECT_FALSE(is_available_after(500ms));
  EXPECT_TRUE(is_available_after(3s));
  EXPECT_TRUE(is_available_after(100ms));
  EXPECT_FALSE(is_available_after(500ms));
}

}  // namespace
}  // namespace localemix
