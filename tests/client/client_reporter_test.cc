#include "client/client_reporter.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(ClientReporterTest, KeepsTheDelayOfAnUnlistedSiteButNotOfASilentOne) {
  constexpr SiteId kHome{0};
  ClientReporter reporter(std::nullopt);
  const auto update_report = [&](CompactDelay home_delay, SiteMask silent_sites) {
    EXPECT_TRUE(reporter.UpdateReport({}, {{home_delay, 400}}, silent_sites, 0us, 0, false));
    return reporter.GetReport();
  };
  EXPECT_EQ(update_report(100, 0).cohort, kHome);

  const ClientReport unlisted = update_report(kUnreachable, 0);
  EXPECT_EQ(unlisted.site_delays.GetDelay(kHome), 100);
  EXPECT_EQ(unlisted.cohort, SiteId{1});
  EXPECT_EQ(update_report(100, 0).cohort, kHome);

  const ClientReport silent = update_report(kUnreachable, ToSiteMask(kHome));
  EXPECT_EQ(silent.site_delays.GetDelay(kHome), kUnreachable);
}

}  // namespace
}  // namespace localemix
