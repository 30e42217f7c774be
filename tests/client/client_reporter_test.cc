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

TEST(ClientReporterTest, LowestDelaysFollowOnlyARiseThatAllSitesShare) {
  ClientReporter reporter(std::nullopt);
  const auto report_lowest_delays = [&](const SiteDelays& measured) {
    reporter.UpdateReport({}, measured, 0, 0us, 0, false);
    return reporter.GetReport().lowest_delays;
  };
  const SiteDelays usual{{100, 400, 700}};
  EXPECT_EQ(report_lowest_delays(usual), usual);
  EXPECT_EQ(report_lowest_delays({{2100, 2400, 700}}), usual);
  EXPECT_EQ(report_lowest_delays({{2100, kUnreachable, kUnreachable}}), usual);
  EXPECT_EQ(report_lowest_delays({{3000, 2400, 2700}}), (SiteDelays{{2100, 2400, 2700}}));
  EXPECT_EQ(report_lowest_delays(usual), usual);
}

TEST(ClientReporterTest, JitterOfTheHolderIsNoSharedRise) {
  ClientReporter reporter(std::nullopt);
  const SiteDelays usual{{100, 400}};
  reporter.UpdateReport({}, usual, 0, 0us, 0, false);
  reporter.UpdateReport({}, {{600, 900}}, 0, 0us, 0, false, FromCompactDelay(666));
  EXPECT_EQ(reporter.GetReport().lowest_delays, usual);
}

}  // namespace
}  // namespace localemix
