#include "peer/relay_selection.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

// Site 0 is 100 ms away directly, and `first` or `second` away through site 1 or 2.
RelayChoice SelectAmongTwo(Duration first, Duration second, const RelayChoice& previous,
                           const SitePenalties& penalties = {}) {
  SiteMatrix matrix;
  matrix[1].SetDelay(SiteId{0}, ToCompactDelay(first - 10ms));
  matrix[2].SetDelay(SiteId{0}, ToCompactDelay(second - 10ms));
  const SiteDelays local{{ToCompactDelay(100ms), ToCompactDelay(10ms), ToCompactDelay(10ms)}};
  const std::array candidates{SiteId{0}, SiteId{1}, SiteId{2}};
  return SelectRelaySite(local, matrix, candidates, SiteId{0}, previous, penalties);
}

TEST(RelaySelectionTest, StartsRelayingOnlyForAMargin) {
  EXPECT_FALSE(SelectAmongTwo(98500us, 200ms, {}).is_faster);
  const RelayChoice relaying = SelectAmongTwo(97ms, 200ms, {});
  EXPECT_TRUE(relaying.is_faster);
  EXPECT_TRUE(SelectAmongTwo(98500us, 200ms, relaying).is_faster);
  EXPECT_FALSE(SelectAmongTwo(100ms, 200ms, relaying).is_faster);
}

TEST(RelaySelectionTest, ChangesTheRelayOnlyForAMargin) {
  const RelayChoice previous{SiteId{1}, true};
  EXPECT_EQ(SelectAmongTwo(80ms, 79500us, previous).site, SiteId{1});
  EXPECT_EQ(SelectAmongTwo(80ms, 78ms, previous).site, SiteId{2});
  EXPECT_FALSE(SelectAmongTwo(1h, 1h, previous).site);
}

TEST(RelaySelectionTest, PrefersAFullSiteOnlyIfItSavesMoreThanItsPenalty) {
  const SitePenalties penalties{0, ToCompactDelay(10ms)};
  EXPECT_TRUE(SelectAmongTwo(80ms, 200ms, {}, penalties).is_faster);
  const RelayChoice choice = SelectAmongTwo(92ms, 200ms, {}, penalties);
  EXPECT_FALSE(choice.is_faster);
  EXPECT_EQ(choice.site, SiteId{1});
}

}  // namespace
}  // namespace localemix
