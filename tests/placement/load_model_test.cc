#include <gmock/gmock.h>

#include "placement/site_load.h"
#include "tests/placement/placer_fixture.h"

namespace localemix {
namespace {

TEST(LoadCurveTest, DecodesEachVoiceOnceAndHasAnInverse) {
  constexpr LoadCurve kCurve{.listener_load = 0.5F, .decode_load = 20, .audible_share = 0.1F};
  for (const auto& [listener_count, load] : {std::pair(4.0F, 10.0F), {20, 30}, {100, 100}}) {
    EXPECT_FLOAT_EQ(kCurve.GetLoad(listener_count), load);
    EXPECT_FLOAT_EQ(kCurve.GetListenerCount(load), listener_count);
  }
}

TEST(SiteLoadTest, ChargesEachMixerOfACrowdForDecodingAndUplinks) {
  LiveSite site{.mixers = {{NodeId{1}, 100}, {NodeId{2}, 100}}, .capacity = 200};
  const std::array loads = {
      RegionLoad{.usual = {1, 0, 10}, .cheering = {1, 0.5F, 60}, .audible_share = 1}};
  SiteLoad site_load(site, loads);
  site_load.AddListeners(0, 20);
  EXPECT_NEAR(site_load.FindListenerCapacity({}), 180, 0.1);
  EXPECT_NEAR(site_load.FindListenerCapacity({.cheer_level = 1}), 40, 0.1);
  EXPECT_NEAR(site_load.FindEvenFill({.cheer_level = 1}), 0.8, 0.01);
  EXPECT_EQ(site_load.FindMaxHeadroom().cheer_level, 1);
  site_load.AddListeners(0, 80);
  EXPECT_NEAR(site_load.FindMaxHeadroom().cheer_level, 0.4, 0.01);
  site.attachment_count = 120;
  EXPECT_NEAR(site_load.FindListenerCapacity({.cheer_level = 1}), 20, 0.1);
}

class CrowdLoadTest : public PlacerFixture {
 protected:
  CrowdLoadTest() {
    MapChange change;
    for (Member member : map_.GetMembers()) {
      member.capacity = 1000;
      change.members.upserted.push_back(member);
    }
    CommitChange(change);
  }

  void GatherListeners() {
    for (ReportedListener& listener : input_.listeners) listener.report.position = {};
  }
};

TEST_F(CrowdLoadTest, SplitsACrowdBeforeItCheers) {
  AddScatteredListeners(490, kWest);
  RunSolves(10);
  EXPECT_EQ(GetMixerLoads().size(), 1);
  GatherListeners();
  RunSolves(10);
  EXPECT_GT(GetMixerLoads().size(), 1);
  EXPECT_EQ(CountListeners(kWest), 490);
  EXPECT_TRUE(RunSolves().IsEmpty());
}

TEST_F(CrowdLoadTest, ReservesRoomForACheerOnlyWhereThatAddsLittleDelay) {
  AddListeners(1300, kEast);
  RunSolves(10);
  EXPECT_EQ(CountListeners(kEast), 1300);
  for (ReportedListener& listener : input_.listeners)
    listener.report.site_delays.SetDelay(kMiddle, ToCompactDelay(15ms));
  RunSolves(10);
  EXPECT_THAT(CountListeners(kMiddle), testing::AllOf(testing::Gt(100), testing::Lt(1200)));
  EXPECT_EQ(CountListeners(kWest), 0);
}

}  // namespace
}  // namespace localemix
