#include "controller/telemetry/quality_monitor.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(QualityMonitorTest, BlamesAFullSiteOnlyForTheListenersThatItDisplaces) {
  QualityMonitor monitor;
  const SiteMask full_sites = ToSiteMask(SiteId{0}) | ToSiteMask(SiteId{1});
  monitor.AddSummary(
      {}, SiteId{0}, full_sites,
      {.cohorts = {{SiteId{0}, 50, 1, 2}, {SiteId{1}, 30, 0, 4}, {SiteId{2}, 20, 0, 8}}});
  const MeasuredQuality total = monitor.GetSnapshot().total;
  EXPECT_EQ(std::tuple(total.overhead_weight, total.full_site_weight, total.conflict_weight),
            std::tuple(1, 4, 10));
  EXPECT_DOUBLE_EQ(total.GetMissRatio(), 0.15);
  monitor.EraseExpiredEntries(TimePoint{QualityMonitor::kWindow + 1s});
  EXPECT_EQ(monitor.GetSnapshot().total.CountListeners(), 0);
}

}  // namespace
}  // namespace localemix
