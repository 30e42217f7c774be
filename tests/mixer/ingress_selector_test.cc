#include "mixer/ingress_selector.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

SiteDelays MakeDelays(std::initializer_list<int> milliseconds) {
  SiteDelays delays;
  for (const int value : milliseconds) delays.delays.push_back(ToCompactDelay(value * 1ms));
  return delays;
}

// Five sites, each 100 ms from the others.
IngressSelector MakeSelector() {
  SiteMatrix matrix;
  std::fill_n(matrix.begin(), 5, MakeDelays({100, 100, 100, 100, 100}));
  IngressSelector selector;
  selector.SetSiteMatrix(TimePoint{}, matrix);
  return selector;
}

TEST(IngressSelectorTest, AddsNothingWhereTheHolderIsOnTheBestRoute) {
  EXPECT_TRUE(MakeSelector()
                  .SelectSites({MakeDelays({5, 104, 120, 120, 120}), SiteId{0}, 0b11111, 0b11111})
                  .empty());
}

TEST(IngressSelectorTest, TakesTheTwoLargestSavingsAmongSubscribedSites) {
  const IngressSites sites =
      MakeSelector().SelectSites({MakeDelays({5, 90, 60, 70, 40}), SiteId{0}, 0b01111, 0b11111});
  ASSERT_EQ(sites.size(), 2U);
  EXPECT_EQ(sites[0].site, SiteId{2});
  EXPECT_EQ(sites[0].destinations, 0b00100U);
  EXPECT_EQ(sites[1].site, SiteId{3});
}

TEST(IngressSelectorTest, KeepsAnUplinkThatItWouldNotAdd) {
  IngressRequest request{MakeDelays({5, 103, 120, 120, 120}), SiteId{0}, 0b00010, 0b11111};
  EXPECT_TRUE(MakeSelector().SelectSites(request).empty());
  request.current_sites = 0b00010;
  EXPECT_EQ(MakeSelector().SelectSites(request).size(), 1U);
}

TEST(IngressSelectorTest, UsesAFullSiteOnlyIfItSavesMoreThanItsPenalty) {
  IngressRequest request{MakeDelays({5, 90, 120, 120, 120}), SiteId{0}, 0b00010, 0b11111};
  request.penalties[1] = ToCompactDelay(5ms);
  EXPECT_EQ(MakeSelector().SelectSites(request).size(), 1U);
  request.penalties[1] = ToCompactDelay(15ms);
  EXPECT_TRUE(MakeSelector().SelectSites(request).empty());
}

TEST(IngressSelectorTest, BestDelaysUseOneDetour) {
  EXPECT_EQ(MakeSelector().ComputeBestDelays(MakeDelays({5, 90, 150})), MakeDelays({5, 90, 105}));
}

TEST(IngressSelectorTest, BoundOfAnUnmeasuredSiteAllowsADetourThatIsFasterThanTheDirectPath) {
  EXPECT_EQ(MakeSelector().CompleteDelays(MakeDelays({160})), MakeDelays({160, 20, 20, 20, 20}));
}

}  // namespace
}  // namespace localemix
