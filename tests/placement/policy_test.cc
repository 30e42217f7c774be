#include "tests/placement/placer_fixture.h"

namespace localemix {
namespace {

class PolicyTest : public PlacerFixture {
 protected:
  // Listener 0 lives in the west but has a fast line to the east. It hears an eastern speaker
  // within budget only if it is mixed there.
  void AddListenerWithFastLine() {
    AddListeners(1, kWest);
    input_.listeners[0].report.site_delays.SetDelay(kEast, ToCompactDelay(30ms));
  }
};

TEST_F(PolicyTest, DeadlineSplitsOneLocaleBetweenDistantCohorts) {
  AddListeners(10, kWest);
  AddListeners(10, kEast);
  RunSolves();
  EXPECT_EQ(CountListeners(kWest), 10);
  EXPECT_EQ(CountListeners(kEast), 10);
  EXPECT_TRUE(map_.GetPlacement().GetOverrides().GetRecords().empty());
  EXPECT_EQ(placer_->GetSingleOwnerLocalePercent(), 0);
}

TEST_F(PolicyTest, DeadlineOverridesOneListenerUntilItLeaves) {
  AddListenerWithFastLine();
  AddListeners(1, kEast);
  ASSERT_EQ(RunSolves().overrides.upserted.size(), 1);
  EXPECT_EQ(GetSite(0), kEast);
  input_.listeners.erase(input_.listeners.begin());
  EXPECT_EQ(RunSolves().overrides.removed, std::vector{PlayerId{1}});
}

TEST_F(PolicyTest, DeadlineMovesListenerBeforeAnEncounter) {
  AddListenerWithFastLine();
  AddListeners(1, kEast, {90, 0, 0}, {15, 0, 0});
  RunSolves();
  EXPECT_EQ(GetSite(0), kWest);
  input_.listeners[1].report.velocity.x = -15;
  RunSolves();
  EXPECT_EQ(GetSite(0), kEast);
}

TEST_F(PolicyTest, DeadlineKeepsThePositionOfASpeakerWhoWalksAlongTheEdgeFresh) {
  AddListeners(1, kWest);
  AddListeners(1, kEast, {39.9F, 0, 0});
  input_.listeners[1].report.site_delays = MakeDelays(kEast, 70ms);
  input_.listeners[1].report.velocity.y = 0.5F;
  RunSolves();
  EXPECT_NE(GetSite(0), kWest);
}

TEST_F(PolicyTest, DeadlineKeepsThePositionOfASpeakerAtTheEdgeOfTheRangeFresh) {
  AddListeners(1, kWest);
  AddListeners(1, kEast, {35, 0, 0});
  input_.listeners[1].report.site_delays = MakeDelays(kEast, 70ms);
  RunSolves();
  EXPECT_EQ(GetSite(0), kWest);
  input_.listeners[1].report.position.x = 39.9F;
  RunSolves();
  EXPECT_NE(GetSite(0), kWest);
}

TEST_F(PolicyTest, DeadlineFollowsTheMeasuredOverhead) {
  AddListeners(1, kMiddle);
  AddListeners(1, kEast);
  // The route is 110 ms through the middle and 100 ms through the east.
  ListenerReport& report = input_.listeners[0].report;
  report.site_delays = MakeDelays(kMiddle, 25ms);
  report.site_delays.SetDelay(kEast, ToCompactDelay(95ms));
  RunSolves();
  EXPECT_EQ(GetSite(0), kMiddle);
  report.overhead = ToCompactDelay(42ms);
  RunSolves();
  EXPECT_EQ(GetSite(0), kEast);
}

TEST_F(PolicyTest, DeadlineHintsAtTheStandbyOfTheNeighborsUntilTheMixerReportsIt) {
  AddListeners(1, kMiddle);
  RunSolves();
  EXPECT_TRUE(placer_->GetStandbyHints().empty());
  AddListeners(1, kEast);
  const auto get_hint = [&] {
    return placer_->GetStandbyHints().at(input_.listeners[0].mixer).at(0).site;
  };
  RunSolves(2);
  EXPECT_EQ(get_hint(), kEast);
  input_.listeners[0].report.standby_hint = kEast;
  RunSolves();
  EXPECT_TRUE(placer_->GetStandbyHints().empty());
  input_.listeners.pop_back();
  RunSolves();
  EXPECT_EQ(get_hint(), std::nullopt);
}

TEST_F(PolicyTest, DeadlineIgnoresOtherInstances) {
  AddListenerWithFastLine();
  AddListeners(1, kEast);
  input_.listeners[1].report.instance = InstanceId{1};
  RunSolves();
  EXPECT_EQ(GetSite(0), kWest);
}

TEST_F(PolicyTest, DeadlineFollowsAChangeOfLinkDelay) {
  AddListenerWithFastLine();
  AddListeners(1, kEast);
  const SiteMatrix slow_matrix = input_.site_matrix;
  input_.site_matrix[ToInteger(kEast)].SetDelay(kWest, ToCompactDelay(25ms));
  RunSolves();
  EXPECT_EQ(GetSite(0), kWest);
  input_.site_matrix = slow_matrix;
  RunSolves();
  EXPECT_EQ(GetSite(0), kEast);
}

TEST_F(PolicyTest, DeadlineAcceptsAMissOnlyWhileTooManyRoutesAreUnfair) {
  // Mixed in the west, listener 0 hears four infeasible pairs 70 ms later than it could. Mixed in
  // the east, it misses one feasible pair.
  AddListeners(2, kWest);
  input_.listeners[0].report.site_delays.SetDelay(kEast, ToCompactDelay(65ms));
  AddListeners(4, kEast);
  for (const size_t index : {2, 3, 4, 5})
    input_.listeners[index].report.site_delays = MakeDelays(kEast, 60ms);
  for (const float x : {1000, 2000, 3000, 4000}) AddListeners(50, kMiddle, {x, 0, 0});
  RunSolves(20);
  EXPECT_EQ(GetSite(0), kWest);
  input_.listeners.resize(6);
  RunSolves(30);
  EXPECT_EQ(GetSite(0), kEast);
}

TEST_F(PolicyTest, DeadlineSpillsToTheNextSiteAndStaysStable) {
  AddScatteredListeners(600, kWest);
  RunSolves(10);
  EXPECT_EQ(CountListeners(kWest), 480);
  EXPECT_EQ(CountListeners(kMiddle), 120);
  for (int index = 0; index < 20; ++index) EXPECT_TRUE(RunSolves().overrides.IsEmpty());
}

TEST_F(PolicyTest, DeadlineRefillsAReturningSiteGradually) {
  AddScatteredListeners(200, kWest);
  const std::vector<ReportedMixer> all_mixers = input_.mixers;
  input_.mixers.erase(input_.mixers.begin(), input_.mixers.begin() + 4);
  RunSolves();
  EXPECT_EQ(CountListeners(kMiddle), 200);
  input_.mixers = all_mixers;
  RunSolves();
  EXPECT_EQ(CountListeners(kWest), 48);
  RunSolves(5);
  EXPECT_EQ(CountListeners(kWest), 200);
}

TEST_F(PolicyTest, BaselinesChooseTheirSites) {
  AddListeners(6, kWest);
  AddListeners(2, kMiddle);
  AddListeners(6, kEast, {1000, 0, 0});
  const auto count_listeners = [&](Policy policy) {
    CommitChange({.policy = policy});
    RunSolves();
    return std::array{CountListeners(kWest), CountListeners(kMiddle), CountListeners(kEast)};
  };
  EXPECT_EQ(count_listeners(Policy::kMinSum), (std::array{8, 0, 6}));
  EXPECT_EQ(count_listeners(Policy::kCentral), (std::array{0, 14, 0}));
  EXPECT_EQ(count_listeners(Policy::kNearest), (std::array{6, 2, 6}));
}

TEST_F(PolicyTest, EveryPolicyPlacesExtremeInput) {
  AddListeners(1500, kWest, {-kMaxCoordinate, kMaxCoordinate, 0}, {-1e30F, 1e30F, 0});
  input_.listeners[0].report.site_delays = {};
  input_.site_matrix = {};
  for (const Policy policy :
       {Policy::kDeadline, Policy::kMinSum, Policy::kNearest, Policy::kCentral}) {
    CommitChange({.policy = policy});
    RunSolves();
    EXPECT_FALSE(GetMixerLoads().contains(kNoNode)) << FormatPolicy(policy);
    const auto listeners = std::exchange(input_.listeners, {});
    RunSolves();
    EXPECT_TRUE(map_.GetPlacement().ExportContents().IsEmpty()) << FormatPolicy(policy);
    input_.listeners = listeners;
  }
}

using NoisyDelayTest = PlacerFixture;

TEST_F(NoisyDelayTest, MovesFewListenersBetweenEquallyGoodSites) {
  AddScatteredListeners(300, kWest);
  Random random(1);
  int move_count = 0;
  for (int solve_index = 0; solve_index < 60; ++solve_index) {
    for (ReportedListener& listener : input_.listeners) {
      for (const SiteId site : {kWest, kMiddle})
        listener.report.site_delays.SetDelay(
            site, ToCompactDelay(FromMilliseconds(5 + 20 * random.DrawFraction())));
    }
    const std::vector<ReportedListener> before = input_.listeners;
    RunSolves();
    for (size_t index = 0; index < before.size() && solve_index >= 20; ++index)
      move_count += input_.listeners[index].mixer != before[index].mixer ? 1 : 0;
  }
  EXPECT_LE(move_count, 40 * 6);
}

}  // namespace
}  // namespace localemix
