#include <gmock/gmock.h>

#include <set>

#include "tests/placement/placer_fixture.h"

namespace localemix {
namespace {

using PackingTest = PlacerFixture;

auto HasLoadsUpTo(int load) {
  return testing::Each(testing::Pair(testing::Ne(kNoNode), testing::Le(load)));
}

TEST_F(PackingTest, SplitsACrowdOnOnePointAndMergesItAgain) {
  AddListeners(40, kWest);
  RunSolves();
  EXPECT_EQ(GetMixerLoads().size(), 1);
  AddListeners(260, kWest);
  RunSolves();
  EXPECT_THAT(GetMixerLoads(), HasLoadsUpTo(100));
  EXPECT_GT(map_.GetPlacement().GetLocales().GetRecords().size(), 1);
  input_.listeners.resize(20);
  RunSolves(2);
  EXPECT_EQ(GetMixerLoads().size(), 1);
  EXPECT_EQ(map_.GetPlacement().GetLocales().GetRecords().size(), 1);
}

TEST_F(PackingTest, GivesNoMixerMoreThanItsFinalShareOfAConvergingCrowd) {
  input_.mixers.resize(2);
  AddScatteredListeners(100, kWest);
  RunSolves(3);
  for (size_t count = 10; count <= 100; count += 10) {
    const auto crowd = std::span(input_.listeners).first(count);
    for (ReportedListener& listener : crowd) listener.report.position = {};
    RunSolves();
    std::map<NodeId, int> loads;
    for (const ReportedListener& listener : crowd) ++loads[listener.mixer];
    EXPECT_THAT(loads, HasLoadsUpTo(55));
  }
}

TEST_F(PackingTest, ReleasesOneMixerAtATimeAsACrowdShrinks) {
  AddListeners(300, kWest);
  std::set<size_t> mixer_counts;
  for (size_t count = 300; count > 0; count -= 10) {
    input_.listeners.resize(count);
    RunSolves();
    mixer_counts.insert(GetMixerLoads().size());
  }
  EXPECT_THAT(mixer_counts, testing::IsSupersetOf({1, 2, 3, 4}));
}

TEST_F(PackingTest, KeepsOwnersWhileACrowdCrossesLocaleBorders) {
  AddListeners(150, kWest, {-5, 5, 0});
  AddListeners(150, kWest, {5, 5, 0});
  RunSolves();
  for (ReportedListener& listener : input_.listeners) {
    listener.report.position.x *= -1;
    EXPECT_EQ(map_.FindAssignment(MakeKey(listener.report)).owner, listener.mixer);
  }
}

TEST_F(PackingTest, MovesOnlyTheListenersOfADeadOrDrainingMixer) {
  AddScatteredListeners(180, kWest);
  RunSolves(3);
  const std::vector<ReportedListener> before = input_.listeners;
  ASSERT_EQ(GetMixerLoads().size(), 4);
  input_.mixers[1].report.is_draining = true;
  input_.mixers.erase(input_.mixers.begin());
  RunSolves();
  EXPECT_THAT(GetMixerLoads(), HasLoadsUpTo(100));
  for (size_t index = 0; index < before.size(); ++index) {
    EXPECT_EQ(input_.listeners[index].mixer != before[index].mixer,
              before[index].mixer <= NodeId{2});
  }
}

TEST_F(PackingTest, RelievesAMixerOnlyIfItIsOverloadedAndItsCapacityIsAccurate) {
  AddScatteredListeners(240, kWest);
  RunSolves(3);
  const uint32_t load = GetMixerLoads()[NodeId{1}];
  input_.mixers[0].report = {.listener_count = load / 4,
                             .overload_level = OverloadLevel::kSaturated,
                             .measured_capacity = load / 2};
  RunSolves(2);
  EXPECT_EQ(GetMixerLoads()[NodeId{1}], load);
  input_.mixers[0].report = {.listener_count = load, .measured_capacity = load / 2};
  RunSolves(2);
  EXPECT_EQ(GetMixerLoads()[NodeId{1}], load);
  input_.mixers[0].report.overload_level = OverloadLevel::kSaturated;
  RunSolves();
  EXPECT_LE(GetMixerLoads()[NodeId{1}], load / 2);
}

TEST_F(PackingTest, RelievesAMixerWithoutHeadroomBeforeItIsSaturated) {
  AddScatteredListeners(240, kWest);
  RunSolves(3);
  const uint32_t load = GetMixerLoads()[NodeId{1}];
  input_.mixers[0].report = {
      .listener_count = load, .utilization = 0.96F, .measured_capacity = load * 3 / 4};
  RunSolves(2);
  EXPECT_LE(GetMixerLoads()[NodeId{1}], load * 3 / 4);
}

TEST_F(PackingTest, RefillsASiteWhoseMeasuredCapacityRecovers) {
  AddScatteredListeners(240, kWest);
  RunSolves(3);
  const auto west_mixers = std::span(input_.mixers).first(4);
  for (auto& mixer : west_mixers)
    mixer.report = {
        .listener_count = 60, .overload_level = OverloadLevel::kSaturated, .measured_capacity = 40};
  RunSolves(3);
  EXPECT_EQ(CountListeners(kWest), 160);
  for (auto& mixer : west_mixers) mixer.report = {.listener_count = 40, .measured_capacity = 80};
  RunSolves(5);
  EXPECT_EQ(CountListeners(kWest), 240);
}

TEST_F(PackingTest, CrowdCapacityLimitsOnlyACrowd) {
  MapChange change;
  for (Member member : map_.GetMembers()) {
    member.capacity = 6400;
    change.members.upserted.push_back(member);
  }
  CommitChange(change);
  for (auto& mixer : input_.mixers) mixer.report.crowd_capacity = 200;
  AddScatteredListeners(1200, kWest);
  RunSolves(3);
  EXPECT_EQ(CountListenersOnDefaultMixers(), 1200);
  EXPECT_THAT(GetMixerLoads(), testing::Not(HasLoadsUpTo(200)));
  input_.listeners.resize(600);

  for (ReportedListener& listener : input_.listeners) listener.report.position = {};
  RunSolves(10);
  EXPECT_THAT(GetMixerLoads(), HasLoadsUpTo(200));
  EXPECT_EQ(CountListeners(kWest), 600);
}

TEST_F(PackingTest, EmptiesALateMixerOnlyWhileItsSiteHasRoom) {
  const auto run_solves = [&](int count, float late_share) {
    for (int index = 0; index < count; ++index) {
      for (auto& mixer : input_.mixers) mixer.report.listener_count = GetMixerLoads()[mixer.id];
      input_.mixers[0].report.late_share = late_share;
      RunSolves();
    }
    return GetMixerLoads()[NodeId{1}];
  };
  AddScatteredListeners(180, kWest);
  const int load = run_solves(3, 0);
  ASSERT_GT(load, 30);
  EXPECT_EQ(run_solves(8, 0.02F), load);  // One stall.
  EXPECT_EQ(run_solves(8, 0.005F), load);
  EXPECT_LT(run_solves(40, 0.05F), load / 5);
  EXPECT_EQ(CountListeners(kWest), 180);

  AddScatteredListeners(160, kWest);
  EXPECT_GT(run_solves(10, 0.05F), 60);
  EXPECT_EQ(CountListeners(kWest), 340);
}

TEST_F(PackingTest, EmptyMixersDoNotMakeALoadedOneLate) {
  AddListeners(45, kWest);
  AddListeners(45, kWest, {1500, 0, 0});
  RunSolves(3);
  const auto loads = GetMixerLoads();
  ASSERT_LT(loads.size(), 4);
  for (auto& mixer : input_.mixers) {
    if (loads.contains(mixer.id)) mixer.report = {.listener_count = 45, .late_share = 0.1F};
  }
  RunSolves(30);
  EXPECT_EQ(GetMixerLoads(), loads);
}

TEST_F(PackingTest, MovesNobodyBetweenEquallyLateMixers) {
  AddScatteredListeners(180, kWest);
  RunSolves(3);
  const auto loads = GetMixerLoads();
  for (auto& mixer : input_.mixers) mixer.report = {.listener_count = 45, .late_share = 0.04F};
  input_.mixers[0].report.late_share = 0.06F;
  RunSolves(30);
  EXPECT_EQ(GetMixerLoads(), loads);
}

TEST_F(PackingTest, MovesNobodyWhileEveryMixerIsBusy) {
  AddScatteredListeners(240, kWest);
  RunSolves(3);
  auto loads = GetMixerLoads();
  for (auto& mixer : input_.mixers) mixer.report = {.listener_count = 60, .measured_capacity = 74};
  input_.mixers[0].report.measured_capacity = 30;
  input_.mixers[0].report.overload_level = OverloadLevel::kSaturated;
  RunSolves(8);
  EXPECT_EQ(GetMixerLoads(), loads);
}

TEST_F(PackingTest, MovesNobodyToASaturatedMixerThatMeasuresRoom) {
  AddScatteredListeners(240, kWest);
  RunSolves(3);
  const auto loads = GetMixerLoads();
  for (auto& mixer : input_.mixers)
    mixer.report = {
        .listener_count = 60, .overload_level = OverloadLevel::kSaturated, .measured_capacity = 5};
  input_.mixers[5].report.measured_capacity = 100;
  RunSolves(8);
  EXPECT_EQ(GetMixerLoads(), loads);
}

TEST_F(PackingTest, NewLeaderChangesNothing) {
  AddScatteredListeners(200, kWest);
  AddListeners(200, kEast);
  RunSolves(5);
  placer_.emplace(workers_);
  EXPECT_TRUE(RunSolves().IsEmpty());
}

class CrowdSizeTest : public PlacerFixture, public testing::WithParamInterface<int> {};

TEST_P(CrowdSizeTest, PlacementConvergesWhetherOrNotACheerFits) {
  AddScatteredListeners(200, kWest);
  AddListeners(GetParam(), kEast);
  RunSolves(20);
  for (int count = 0; count < 4; ++count) {
    const PlacementChange change = RunSolves();
    EXPECT_TRUE(change.locales.upserted.empty());
    EXPECT_TRUE(change.overrides.IsEmpty());
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, CrowdSizeTest, testing::Range(100, 600, 25));
INSTANTIATE_TEST_SUITE_P(OverloadingSizes, CrowdSizeTest,
                         testing::Values(604, 611, 660, 744, 800, 1024, 1444));

TEST_F(PackingTest, PlansStandbysOnlyWhenTheNearestSiteLacksRoom) {
  AddScatteredListeners(300, kWest);
  RunSolves();
  EXPECT_EQ(map_.GetPlacement().GetStandbyPlans().FindRecord(kWest), nullptr);

  AddScatteredListeners(300, kMiddle);
  RunSolves();
  std::map<SiteId, int> standby_counts;
  for (size_t index = 0; index < 300; ++index) {
    ++standby_counts[GetStandbySite(index)];
  }
  EXPECT_NEAR(standby_counts[kMiddle], 180, 20);
  EXPECT_NEAR(standby_counts[kEast], 120, 20);
}

TEST_F(PackingTest, DivertsTheStandbysThatLoseTheLeastDelay) {
  AddScatteredListeners(300, kWest);
  AddScatteredListeners(300, kMiddle);
  for (size_t index = 0; index < 150; ++index)
    input_.listeners[index].report.site_delays.SetDelay(kEast, ToCompactDelay(80ms));
  RunSolves();
  int diverted_count = 0;
  for (size_t index = 0; index < 150; ++index) {
    diverted_count += GetStandbySite(index) == kEast ? 1 : 0;
    EXPECT_EQ(GetStandbySite(150 + index), kMiddle);
  }
  EXPECT_NEAR(diverted_count, 120, 10);
}

TEST_F(PackingTest, PenalizesPathsThroughASiteOnlyWhileItIsFull) {
  AddScatteredListeners(300, kWest);
  RunSolves();
  EXPECT_THAT(map_.GetPlacement().GetPenalties(kWest), testing::Each(0));
  AddScatteredListeners(400, kMiddle);
  RunSolves();
  const SitePenalties penalties = map_.GetPlacement().GetPenalties(kWest);
  EXPECT_NEAR(penalties[ToInteger(kMiddle)], ToCompactDelay(11ms), ToCompactDelay(2ms));
  EXPECT_EQ(penalties[ToInteger(kEast)], 0);
}

TEST_F(PackingTest, PlansNoStandbysInASiteThatIsRefilling) {
  for (int index = 0; index < 2; ++index) AddScatteredListeners(200, kEast);
  for (ReportedListener& listener : input_.listeners) listener.mixer = NodeId{5};
  SiteDelays delays = MakeDelays(kMiddle, {});
  delays.SetDelay(kEast, ToCompactDelay(30ms));
  RunSolves();
  ASSERT_EQ(CountListeners(kEast), 48);
  EXPECT_EQ(map_.FindStandbySite(PlayerId{1}, delays, kMiddle), kWest);
  RunSolves(12);
  EXPECT_EQ(map_.FindStandbySite(PlayerId{1}, delays, kMiddle), kEast);
}

TEST_F(PackingTest, KeepsAGrowingPopulationOnTheMixersWhereItJoins) {
  for (const int count : {3, 20, 150}) {
    AddScatteredListeners(count, kWest);
    RunSolves(2);
    EXPECT_EQ(CountListenersOnDefaultMixers(), input_.listeners.size());
  }
}

TEST_F(PackingTest, RefillsARestartedMixerOneRegionAtATime) {
  AddScatteredListeners(120, kWest);
  RunSolves();
  const int load = GetMixerLoads()[NodeId{4}];
  input_.mixers.erase(input_.mixers.begin() + 3);
  RunSolves();
  input_.mixers.push_back({NodeId{4}});
  RunSolves();
  EXPECT_THAT(GetMixerLoads()[NodeId{4}], testing::AllOf(testing::Gt(0), testing::Lt(load)));
  RunSolves(5);
  EXPECT_EQ(CountListenersOnDefaultMixers(), 120);
  EXPECT_TRUE(RunSolves().IsEmpty());
}

TEST_F(PackingTest, DoesNotRefillAMixerThatWasDegradedAtOnce) {
  AddScatteredListeners(120, kWest);
  RunSolves();
  const int load = GetMixerLoads()[NodeId{4}];
  input_.mixers[3].report.overload_level = OverloadLevel::kDegraded;
  RunSolves();
  input_.mixers[3].report.overload_level = OverloadLevel::kNormal;
  RunSolves(20);
  EXPECT_LT(GetMixerLoads()[NodeId{4}], load / 2);
  RunSolves(300);
  EXPECT_EQ(CountListenersOnDefaultMixers(), 120);
}

TEST_F(PackingTest, KeepsSmallRegionsWholeBesideACrowdThatFitsNowhere) {
  AddScatteredListeners(400, kWest);
  AddListeners(3000, kWest, {-3000, -3000, 0});
  RunSolves(3);
  for (size_t index = 0; index < 400; ++index) {
    const ListenerReport& report = input_.listeners[index].report;
    EXPECT_LE(map_.GetPlacement().FindLocale({}, report.position)->shards.size(), 12);
  }
}

}  // namespace
}  // namespace localemix
