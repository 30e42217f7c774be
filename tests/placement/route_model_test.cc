#include "placement/route_model.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

TEST(RouteModelTest, UsesRelaysAndUplinksOnlyWhereFaster) {
  const SiteMatrix matrix = {{{{0, 300, 1000}}, {{300, 0, 300}}, {{1000, 300, 0}}}};
  const SiteDelays speaker{{50, 500, 1200}};
  const SiteDelays listener{{1200, 600, 50}};
  const RouteModel model(matrix, 0b111);

  EXPECT_EQ(model.GetDirectRoute(speaker, SiteId{0}, listener, SiteId{2}).GetDelay(), 110ms);
  const PairRoute best = model.FindBestRoute(speaker, listener);
  EXPECT_EQ(best.ingress_site, SiteId{1});
  EXPECT_EQ(best.GetDelay(), 85ms);
  const PairRoute fastest = model.FindFastestRoute(speaker, kAllSites, listener, SiteId{2});
  EXPECT_EQ(fastest.relay_site, SiteId{1});
  EXPECT_EQ(fastest.GetDelay(), 70ms);

  EXPECT_EQ(RouteModel(matrix, 0b101).FindBestRoute(speaker, listener).GetDelay(), 110ms);
  EXPECT_FALSE(model.FindBestRoute({}, listener).IsReachable());
}

}  // namespace
}  // namespace localemix
