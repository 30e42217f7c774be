#include <gtest/gtest.h>

#include "controller/delay_report.h"
#include "controller/pair_sampler.h"
#include "controller/placement_service.h"
#include "controller/world_view.h"

namespace localemix {
namespace {

// Two sites 140 ms apart, with mixers 1 and 2.
class ListenerQueryTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(map_.ApplyDelta(map_.MakeDelta(
        {.members = {.upserted = {{.id = NodeId{1}}, {.id = NodeId{2}, .site = SiteId{1}}}},
         .placement = {.locales = {.upserted = {{kLocale}}}}})));
    input_.mixers = {{NodeId{1}}, {NodeId{2}}};
    input_.site_matrix[0] = {{0, 1400}};
    input_.site_matrix[1] = {{1400, 0}};
  }

  // The listener is 5 ms from the site `city`.
  ListenerReport& AddListener(Vector3 position, uint8_t city = 0, uint32_t mixer = 1) {
    ListenerReport report{.player_id = PlayerId{input_.listeners.size()},
                          .position = position,
                          .cohort = SiteId{city},
                          .site_delays = {{1450, 1450}}};
    report.site_delays.SetDelay(report.cohort, 50);
    return input_.listeners.emplace_back(ReportedListener{report, NodeId{mixer}}).report;
  }

  static constexpr LocaleId kLocale{.level = 7, .x = -1};
  LocaleMap map_;
  PlacementInput input_;
};

TEST_F(ListenerQueryTest, DelayReportSeparatesPhysicsFromPlacement) {
  AddListener({0, 0, 0}, 0, 1).over_budget_count = 1;
  AddListener({-30, 0, 0}, 1, 2);
  AddListener({1000, 0, 0}, 0, 1);
  // Mixed in the distant site, with an uplink to its own.
  AddListener({1001, 0, 0}, 0, 2).second_uplink_sites = ToSiteMask(SiteId{0});
  const DelayReport report = BuildDelayReport(map_, input_);

  const DelaySummary& across = report.city_pairs.at({SiteId{1}, SiteId{0}});
  EXPECT_EQ(across.median, 150ms + 47500us);
  EXPECT_DOUBLE_EQ(across.physics_percent, 100);
  const DelaySummary& inside = report.city_pairs.at({SiteId{0}, SiteId{0}});
  EXPECT_EQ(inside.median, 10ms + 47500us);
  EXPECT_EQ(inside.p99, 290ms + 47500us);
  EXPECT_DOUBLE_EQ(inside.placement_percent, 50);
  EXPECT_EQ(report.cities.at(SiteId{0}).over_budget_listener_count, 1);
}

TEST_F(ListenerQueryTest, SamplesNoPairBeyondTheRangeOrAcrossInstances) {
  AddListener({0, 0, 0});
  AddListener({0, 0, 41});
  AddListener({0, 0, 0}).instance = InstanceId{1};
  EXPECT_TRUE(SamplePairs(input_.listeners, 40).empty());
}

TEST_F(ListenerQueryTest, CrowdOnOnePointWeighsAsMuchAsTheSameNumberOfPlayersInPairs) {
  for (int index = 0; index < 20'000; ++index) {
    AddListener({0, -500, 0});
    AddListener({50.0F * static_cast<float>(index & ~1), 0, 0});
  }
  const std::vector<SampledPair> pairs = SamplePairs(input_.listeners, 40);
  EXPECT_LE(pairs.size(), 4 * kSampledListenerCount);
  std::array<double, 2> weights{};
  for (const SampledPair& pair : pairs)
    weights[pair.listener->report.position.y < 0] += pair.weight;
  EXPECT_NEAR(weights[0] / weights[1], 1, 0.1);
}

TEST_F(ListenerQueryTest, ViewOfTheWholeWorldIsBoundedAndCountsEveryListener) {
  Random random(1);
  const auto draw = [&] {
    return static_cast<float>(2 * random.DrawFraction() - 1) * kMaxCoordinate;
  };
  for (int index = 0; index < 50'000; ++index) AddListener({draw(), draw(), 0});
  const WorldView view =
      BuildWorldView(map_, input_.listeners, {}, {-1'000'000, -1'000'000, 1'000'000, 1'000'000});

  EXPECT_LE(view.crowds.size(), kMaxViewResolution * kMaxViewResolution);
  size_t listener_count = 0;
  for (const auto& [id, tile] : view.tiles) listener_count += tile.listener_counts[0];
  EXPECT_EQ(listener_count, 50'000);
}

TEST_F(ListenerQueryTest, CloseViewShowsSinglePlayersInTheirLocale) {
  AddListener({-10, 5, 0}, 0, 1);
  AddListener({-20, 5, 0}, 0, 2);
  AddListener({-100, 5, 0});
  const WorldView view = BuildWorldView(map_, input_.listeners, {}, {-40, 0, 0, 40});

  ASSERT_EQ(view.crowds.size(), 2);
  EXPECT_EQ(view.crowds[0].center, (Vector3{-20, 5, 0}));
  EXPECT_EQ(view.crowds[0].site, SiteId{1});
  EXPECT_EQ(view.tiles.at(kLocale).listener_counts, (std::array<uint32_t, kMaxSites>{1, 1}));
  EXPECT_EQ(view.instance_bounds, (ViewBounds{-100, 5, -10, 5}));
}

TEST_F(ListenerQueryTest, RefusesQueriesBeyondTheLimitUntilOneCompletes) {
  struct QueuingRunner : TaskRunner {
    void RunTask(const Task& /*task*/, const Completion& completion) override {
      completions.push_back(completion);
    }
    std::vector<Completion> completions;
  } runner;
  const auto service = std::make_shared<PlacementService>(map_, runner);
  const auto submit_query = [&] { return service->QueryListeners({}, [](Duration) {}); };
  for (int count = 0; count < kMaxPendingQueryCount; ++count) ASSERT_TRUE(submit_query());
  EXPECT_FALSE(submit_query());
  runner.completions[0](1ms);
  EXPECT_TRUE(submit_query());
}

}  // namespace
}  // namespace localemix
