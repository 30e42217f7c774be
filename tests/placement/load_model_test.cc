#include <gmock/gmock.h>

#include <set>

#include "placement/site_load.h"
#include "tests/placement/placer_fixture.h"

namespace localemix {
namespace {

TEST(LoadCurveTest, DecodesEachVoiceOnceAndHasAnInverse) {
  constexpr LoadCurve kCurve{.listener_load = 0.5F, .decode_load = 20, .audible_share = 0.1F};
  for (const auto& [listener_count, load] : {std::pair(4.0F, 8.594F), {20, 27.293F}, {100, 100}}) {
    EXPECT_NEAR(kCurve.GetLoad(listener_count), load, 0.001);
    EXPECT_NEAR(kCurve.GetListenerCount(load), listener_count, 0.02);
  }
  EXPECT_EQ(kCurve.GetListenerCount(-1), 0);
}

TEST(LoadCurveTest, ControlCountsOnlyWhereItIsFullerThanTheCores) {
  const LoadCurve curve{.listener_load = 2,
                        .audible_share = 1,
                        .control_listener_load = 1,
                        .control_receive_load = 50};
  EXPECT_FLOAT_EQ(curve.GetLoad(20), 70);
  EXPECT_FLOAT_EQ(curve.GetLoad(100), 200);
  EXPECT_NEAR(curve.GetListenerCount(70), 20, 0.02);
}

TEST(SiteLoadTest, ChargesEachMixerOfACrowdForDecodingAndUplinks) {
  const LiveSite site{.mixers = {{NodeId{1}, 100}, {NodeId{2}, 100}}, .capacity = 200};
  const std::array loads = {
      RegionLoad{.usual = {1, 0, 10}, .cheering = {1, 2.0F / 3, 60}, .audible_share = 1}};
  SiteLoad site_load(site, loads);
  site_load.AddListeners(0, 20);
  EXPECT_NEAR(site_load.FindListenerCapacity({}), 0.97 * 180, 0.1);
  EXPECT_NEAR(site_load.FindListenerCapacity({.cheer_level = 1}), 0.97 * 40, 0.1);
  EXPECT_NEAR(site_load.FindEvenFill({.cheer_level = 1}), 0.8, 0.01);
  EXPECT_EQ(site_load.FindMaxHeadroom().cheer_level, 1);
  site_load.AddListeners(0, 80);
  EXPECT_NEAR(site_load.FindMaxHeadroom().cheer_level, 0.6, 0.01);
  site_load.AddAttachments(0, 90);
  EXPECT_NEAR(site_load.FindListenerCapacity({.cheer_level = 1}), 20, 0.1);
}

TEST(SiteLoadTest, SpreadsRelayingOverTheMixers) {
  const LiveSite site{
      .mixers = {{NodeId{1}, 100}, {NodeId{2}, 100}}, .capacity = 200, .relay_share = 0.1F};
  const std::array loads = {RegionLoad{.usual = {.listener_load = 1, .relay_load = 600}}};
  SiteLoad site_load(site, loads);
  site_load.AddListeners(0, 200);
  EXPECT_FLOAT_EQ(site_load.GetRelayLoad({}), 30);
  EXPECT_NEAR(site_load.FindListenerCapacity({}), 140, 0.1);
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
  EXPECT_EQ(CountListenersOnDefaultMixers(), 490);
  GatherListeners();
  RunSolves(10);
  EXPECT_GT(GetMixerLoads().size(), 1);
  EXPECT_EQ(CountListeners(kWest), 490);
  EXPECT_TRUE(RunSolves().IsEmpty());
}

TEST_F(CrowdLoadTest, SplitsACrowdOnlyOntoAMixerThatHasBecomeIdle) {
  AddListeners(200, kWest);
  RunSolves(10);
  for (ReportedMixer& mixer : input_.mixers) mixer.report.utilization = 0.85F;
  AddListeners(500, kWest);
  RunSolves(3);
  EXPECT_EQ(GetMixerLoads().size(), 1);
  for (ReportedMixer& mixer : input_.mixers) mixer.report.utilization = 0.1F;
  RunSolves();
  EXPECT_GT(GetMixerLoads().size(), 1);
}

TEST_F(CrowdLoadTest, SplitsACrowdOntoBusyMixersThatAlreadyHearIt) {
  AddListeners(200, kWest);
  RunSolves(10);
  for (ReportedMixer& mixer : input_.mixers) mixer.report.utilization = 0.85F;
  AddListeners(500, kWest);
  for (const uint32_t id : {1, 2, 3, 4}) input_.listeners[id].mixer = NodeId{id};
  RunSolves();
  EXPECT_GT(GetMixerLoads().size(), 1);
}

TEST_F(CrowdLoadTest, MovesWhatWouldNotFitInACheerToTheNextSite) {
  AddListeners(980, kEast);
  RunSolves(10);
  EXPECT_THAT(CountListeners(kMiddle), testing::AllOf(testing::Gt(100), testing::Lt(500)));
  EXPECT_EQ(CountListeners(kWest), 0);
  EXPECT_TRUE(RunSolves().IsEmpty());
}

TEST_F(CrowdLoadTest, KeepsACrowdNearbyIfItsCheerFitsNoMixer) {
  AddListeners(1300, kEast);
  AddListeners(1500, kWest);
  RunSolves(10);
  EXPECT_EQ(CountListeners(kEast), 1300);
  EXPECT_EQ(CountListeners(kWest), 1500);
}

TEST_F(CrowdLoadTest, ClearsFewMixersForACrowdInABusySite) {
  for (int index = 0; index < 10; ++index) AddScatteredListeners(300, kWest);
  RunSolves(10);
  const size_t first_crowd_index = input_.listeners.size();
  AddListeners(500, kWest, {-3000, -3000, 0});
  RunSolves(10);
  std::set<NodeId> crowd_mixers;
  for (const ReportedListener& listener : std::span(input_.listeners).subspan(first_crowd_index))
    crowd_mixers.insert(listener.mixer);
  EXPECT_EQ(CountListeners(kWest), 3500);
  EXPECT_LE(crowd_mixers.size(), 2);
}

}  // namespace
}  // namespace localemix
