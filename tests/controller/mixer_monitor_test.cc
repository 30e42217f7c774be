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

TEST(MixerMonitorTest, SharedPauseIsATransitionButALossIsNot) {
  LocaleMap map;
  ASSERT_TRUE(map.ApplyDelta(map.MakeDelta(
      {.members = {.upserted = {{.id = NodeId{1}}, {.id = NodeId{2}}, {.id = NodeId{3}}}}})));
  MixerMonitor monitor;
  TimePoint now{};
  const auto has_transition_after = [&](Duration duration, uint32_t reporting_count) {
    for (const TimePoint end = now + duration; now < end; now += 100ms) {
      for (uint32_t id = 1; id <= reporting_count; ++id) monitor.RecordReport(now, NodeId{id}, {});
    }
    return monitor.IsMajorityInTransition(now, map);
  };
  EXPECT_FALSE(has_transition_after(2s, 3));
  EXPECT_FALSE(has_transition_after(400ms, 2));
  EXPECT_TRUE(has_transition_after(400ms, 0));
  EXPECT_FALSE(has_transition_after(1s, 0));
  EXPECT_TRUE(has_transition_after(100ms, 1));
  EXPECT_FALSE(has_transition_after(1s, 1));
}

}  // namespace
}  // namespace localemix
