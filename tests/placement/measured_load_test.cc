// Placement in a closed loop with mixers whose utilization follows their listeners.

#include <gmock/gmock.h>

#include "tests/placement/placer_fixture.h"

namespace localemix {
namespace {

// The configured capacity of 1,000 is twice what the hosts carry.
class MeasuredLoadTest : public PlacerFixture {
 protected:
  static constexpr float kSaturationCount = 500;
  static constexpr float kFixedUtilization = 0.15F;

  MeasuredLoadTest() {
    MapChange change;
    for (Member member : map_.GetMembers()) {
      member.capacity = 1000;
      change.members.upserted.push_back(member);
    }
    CommitChange(change);
    speeds_.fill(1);
  }

  void UpdateReports() {
    std::map<NodeId, int> counts = GetMixerLoads();
    for (auto& [id, report] : input_.mixers) {
      const auto count = static_cast<float>(counts[id]);
      const float noise = 1 + max_noise_ * static_cast<float>(2 * random_.DrawFraction() - 1);
      const float max_count = kSaturationCount * speeds_[ToInteger(id) - 1] / noise;
      report = {
          .listener_count = static_cast<uint32_t>(count),
          .utilization = std::min(std::lerp(kFixedUtilization, 1.0F, count / max_count), 1.0F),
          .overload_level = count >= max_count ? OverloadLevel::kSaturated : OverloadLevel::kNormal,
          .measured_capacity = static_cast<uint32_t>(0.9F * max_count),
          .free_join_count = static_cast<uint32_t>(std::max(0.8F * max_count - count, 0.0F))};
    }
  }

  // Returns the number of handovers.
  int RunLoop(int solve_count) {
    int move_count = 0;
    for (int solve_index = 0; solve_index < solve_count; ++solve_index) {
      UpdateReports();
      const std::vector<ReportedListener> before = input_.listeners;
      RunSolves();
      for (size_t index = 0; index < before.size(); ++index)
        move_count += input_.listeners[index].mixer != before[index].mixer ? 1 : 0;
    }
    return move_count;
  }

  void AddPlacedListeners(int count, SiteId home) {
    AddScatteredListeners(count, home);
    for (ReportedListener& listener : std::span(input_.listeners).last(count))
      listener.mixer = FindDefaultMixer(listener.report);
  }

  std::array<float, 12> speeds_{};
  float max_noise_ = 0;
  Random random_{1};
};

TEST_F(MeasuredLoadTest, PlansStandbysWithinTheMeasuredRoom) {
  AddPlacedListeners(1000, kWest);
  AddPlacedListeners(1200, kMiddle);
  RunLoop(20);
  int count = CountListeners(kMiddle);
  for (size_t index = 0; index < 1000; ++index) count += GetStandbySite(index) == kMiddle ? 1 : 0;
  EXPECT_THAT(count, testing::AllOf(testing::Gt(1500), testing::Lt(4 * 0.95 * kSaturationCount)));
}

TEST_F(MeasuredLoadTest, RelievesASlowHostBeforeItIsSaturated) {
  AddPlacedListeners(1000, kWest);
  RunLoop(10);
  const int count = GetMixerLoads()[NodeId{1}];
  speeds_[0] = static_cast<float>(count) / kSaturationCount / 0.88F;
  EXPECT_LT(RunLoop(20), count / 2);
  EXPECT_LT(GetMixerLoads()[NodeId{1}], 0.85 * count);
  EXPECT_EQ(CountListeners(kWest), 1000);
}

TEST_F(MeasuredLoadTest, NoiseMovesFewListenersInAFullSite) {
  max_noise_ = 0.06F;
  AddPlacedListeners(2000, kWest);
  RunLoop(60);
  EXPECT_THAT(CountListeners(kWest), testing::AllOf(testing::Gt(1300), testing::Lt(1850)));
  EXPECT_LT(RunLoop(120), 100);
}

TEST_F(MeasuredLoadTest, RefillsAFlappingHostEverLater) {
  AddPlacedListeners(1400, kWest);
  RunLoop(10);
  int move_count = 0;
  for (int cycle = 0; cycle < 10; ++cycle) {
    speeds_[0] = 0.4F;
    move_count += RunLoop(10);
    speeds_[0] = 1;
    move_count += RunLoop(10);
  }
  EXPECT_LT(move_count, 1000);
}

TEST_F(MeasuredLoadTest, OverloadedClusterMovesListenersOnlyToMeasuredRoom) {
  AddPlacedListeners(2600, kWest);
  AddPlacedListeners(2200, kMiddle);
  AddPlacedListeners(1400, kEast);
  EXPECT_LT(RunLoop(40), 800);
  EXPECT_LE(CountListeners(kEast), 4 * 0.92 * kSaturationCount);
  EXPECT_LE(CountListeners(kMiddle), 2200);
}

TEST_F(MeasuredLoadTest, KeepsTheMixerOfACrowdFreeForItsCheer) {
  MapChange change;
  for (Member member : map_.GetMembers()) {
    member.capacity = 6000;
    change.members.upserted.push_back(member);
  }
  CommitChange(change);
  speeds_.fill(4);
  for (int index = 0; index < 3; ++index) AddPlacedListeners(1000, kWest);
  const size_t ordinary_count = input_.listeners.size();
  AddListeners(20, kWest, {-3000, -3000, 0});
  AddListeners(1500, kEast, {-3000, -3000, 0});
  RunLoop(20);
  const NodeId crowd_mixer = input_.listeners[ordinary_count].mixer;
  for (const ReportedListener& listener : std::span(input_.listeners).subspan(ordinary_count, 20))
    EXPECT_EQ(listener.mixer, crowd_mixer);
  EXPECT_LT(GetMixerLoads()[crowd_mixer], 300);
}

TEST_F(MeasuredLoadTest, FullSiteIsOrderedNoListenerThatItsMixersWouldRefuse) {
  speeds_.fill(10);
  for (int index = 0; index < 3; ++index) AddPlacedListeners(1200, kWest);
  AddPlacedListeners(1200, kMiddle);
  for (ReportedListener& listener : std::span(input_.listeners).last(1200)) {
    listener.report.cohort = kWest;
    listener.report.site_delays = MakeDelays(kWest, 5ms);
  }
  RunLoop(20);
  EXPECT_THAT(CountListeners(kWest), testing::AllOf(testing::Gt(3750), testing::Le(4000)));
}

}  // namespace
}  // namespace localemix
