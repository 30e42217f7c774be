// All datagrams for mixers pass one bottleneck. Those for clients do not.

#include <gtest/gtest.h>

#include <random>

#include "loadtest/run_config.h"
#include "tests/simulator/small_world.h"
#include "tests/support/bottleneck.h"
#include "tests/support/known_issue.h"

namespace localemix {
namespace {

constexpr double kNormalPacketRate = 5300;  // Per second, with seed 21.
constexpr Duration kDuration = 18s;

struct Saturation {
  Duration max_queueing_delay = 400ms;
  Interval shortage;  // The capacity is then half of the normal rate, and otherwise 1.4 times.
  uint64_t seed = 21;
};

struct DropCounts {
  uint64_t drop_count = 0;
  double late_drop_count = 0;  // Over 6 s after the shortage.
};

RunConfig MakeSaturationRunConfig(uint64_t seed) {
  LoadTestOptions options = MakeSmallWorldOptions(seed);
  options.scenario.player_count = 80;
  options.scenario.duration = kDuration;
  options.mixers_per_site = 1;
  options.threads_per_mixer = 1;
  options.cost_scale = 0;
  return MakeRunConfig(options).value();
}

RunReport SimulateSaturation(const Saturation& saturation, DropCounts& result) {
  RunConfig config = MakeSaturationRunConfig(saturation.seed);
  Bottleneck bottleneck(kNormalPacketRate, saturation.max_queueing_delay);
  config.enqueue_mixer_datagram = [&](Duration time) -> std::optional<Duration> {
    const bool has_shortage = saturation.shortage.start <= time && time < saturation.shortage.end;
    bottleneck.SetCapacity(kNormalPacketRate * (has_shortage ? 0.5 : 1.4));
    const LinkConditions link = bottleneck.EnqueueDatagram(time + 1h, {.delay = 0us});
    if (link.loss_probability == 0) return link.delay;
    ++result.drop_count;
    if (time > saturation.shortage.end + 6s) ++result.late_drop_count;
    return std::nullopt;
  };
  return SimulateRun(std::move(config));
}

uint64_t CountViolations(const RunReport& report, std::string_view clause) {
  uint64_t count = 0;
  for (const RunReport& detail : report.at("violation_details")) {
    if (detail.at("clause").get<std::string>() == clause)
      count += detail.at("count").get<uint64_t>();
  }
  return count;
}

// The parameter is the queue's longest delay in ms.
class MixerLinkSaturationTest : public testing::TestWithParam<int> {};

TEST_P(MixerLinkSaturationTest, FailoversDoNotOutlastAShortage) {
  const Saturation saturation{.max_queueing_delay = GetParam() * 1ms, .shortage = {1s, 6s}};
  DropCounts result;
  SimulateSaturation(saturation, result);
  EXPECT_GT(result.drop_count, 0U);
  EXPECT_LT(result.late_drop_count, kNormalPacketRate / 20);
}

INSTANTIATE_TEST_SUITE_P(Queues, MixerLinkSaturationTest, testing::Values(20, 80, 400));

// The parameter is the seed.
class ShortQueueTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ShortQueueTest, ShortQueueCausesNoRelapseAfterAShortage) {
  const auto count_late_drops = [&](Interval shortage) {
    DropCounts result;
    SimulateSaturation({.max_queueing_delay = 20ms, .shortage = shortage, .seed = GetParam()},
                       result);
    return result.late_drop_count;
  };
  // The speech of some seeds exceeds the capacity without a shortage.
  const bool has_relapse =
      count_late_drops({1s, 6s}) >= kNormalPacketRate / 20 && count_late_drops({6s, 6s}) == 0;
  EXPECT_FALSE(has_relapse);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShortQueueTest, testing::Range<uint64_t>(5, 41));

// Without repeats, at most 80% of the frames would reach their first mixer.
TEST(MixerLinkLossTest, RandomLossIsRepaired) {
  RunConfig config = MakeSaturationRunConfig(21);
  std::mt19937_64 random(config.seed);
  config.enqueue_mixer_datagram = [&](Duration time) -> std::optional<Duration> {
    if (time > 0s && random() % 100 < 20) return std::nullopt;
    return 0us;
  };
  EXPECT_GE(SimulateRun(std::move(config)).at("delivered_percent"), 90.0);
}

// Each change of timing selects other seeds. The search ends at the first that has `clause`.
bool HasViolationInAnySeed(Interval shortage, std::string_view clause) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    DropCounts drop_counts;
    if (CountViolations(SimulateSaturation({.shortage = shortage, .seed = seed}, drop_counts),
                        clause) > 0)
      return true;
  }
  return false;
}

// A queue in one direction shifts the clock offsets of the links that open behind it. Without a
// causal bound, a seed has about 70 such voices. The rest are part of the known issue below.
TEST(StandingQueueTest, VoicesRarelyComeFromBeyondTheRange) {
  uint64_t distant_count = 0;
  for (const uint64_t seed : {21, 22, 23, 24}) {
    DropCounts drop_counts;
    const RunReport report =
        SimulateSaturation({.shortage = {-3s, kDuration}, .seed = seed}, drop_counts);
    EXPECT_EQ(report.at("violations").at("duplicate_emitter"), 0);
    EXPECT_EQ(report.at("violations").at("out_of_order"), CountViolations(report, "old_frame"));
    distant_count += CountViolations(report, "distance");
  }
  EXPECT_LE(distant_count, 30U);
}

// A link whose packets pass the queue without loss takes it for a route.
TEST(SaturationKnownIssueTest, StandingQueueBeforeTheMixersCausesNoWrongMix) {
  ExpectKnownFailure([] {
    for (const char* clause : {"old_frame", "wrong_estimate", "distance", "gain", "direction"})
      ASSERT_FALSE(HasViolationInAnySeed({-3s, kDuration}, clause)) << clause;
  });
}

TEST(SaturationKnownIssueTest, StandingQueueBeforeTheMixersCausesNoOldMap) {
  ExpectKnownFailure([] {
    EXPECT_FALSE(HasViolationInAnySeed({-3s, kDuration}, "served_old_map"));
  });
}

TEST(SaturationKnownIssueTest, ChangingQueueBeforeTheMixersCausesNoWrongMix) {
  ExpectKnownFailure([] {
    for (const char* clause : {"old_frame", "wrong_estimate", "distance"})
      ASSERT_FALSE(HasViolationInAnySeed({2s, 10s}, clause)) << clause;
  });
}

}  // namespace
}  // namespace localemix
