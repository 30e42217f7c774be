#include "server/controller_metrics.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

TEST(ControllerMetricsTest, ASitesCapacityIsTheMeasuredOneWhereThatIsKnown) {
  LocaleMap map;
  ASSERT_TRUE(map.ApplyDelta(
      map.MakeDelta({.sites = {.upserted = {{SiteId{0}, "Tokyo"}}},
                     .members = {.upserted = {{.id = NodeId{1}, .capacity = 20'000},
                                              {.id = NodeId{2}, .capacity = 1000}}}})));
  const ControllerStatus status{
      .is_leader = true,
      .mixers = {{.id = NodeId{1}, .is_available = true, .report = {.measured_capacity = 500}},
                 {.id = NodeId{2}, .is_available = true}}};
  EXPECT_THAT(FormatControllerMetrics(status, map, {}, std::nullopt),
              testing::HasSubstr("site_capacity_listeners{site=\"Tokyo\"} 1500\n"));
}

}  // namespace
}  // namespace localemix
